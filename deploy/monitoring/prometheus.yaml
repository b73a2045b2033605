# Scrapes `freshpath cluster up` on its default ports. docs/operate/monitoring.md has the settings for a secured cluster.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: freshpath
    # Any node lists the whole fleet. Name several, so that a Prometheus that starts in an outage finds one.
    http_sd_configs:
      - url: http://127.0.0.1:7002/v1/topology?format=prometheus
