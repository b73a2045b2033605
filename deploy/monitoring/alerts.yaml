# One job, whose name starts with "freshpath", is one cluster. Its targets need the labels node, role
# and region, as in prometheus.yaml. docs/operate/runbook.md has an entry for each alert.
groups:
  - name: freshpath
    rules:
      # 1 if the node is ready and within the lag threshold, otherwise 0. A ready builder without an age has no views.
      - record: freshpath:node_current
        expr: |-
          freshpath_node_ready{role="view"} and freshpath_node_age_seconds == +Inf
          or (freshpath_node_age_seconds <= bool freshpath_node_lag_threshold_seconds) * freshpath_node_ready
      # The next three series exist only while their condition holds.
      - record: freshpath:source_unavailable
        expr: |-
          count by (job) (up{job=~"freshpath.*", role="source"})
          unless on (job) freshpath:node_current{role="source"} == 1
      - record: freshpath:source_has_majority
        expr: |-
          count by (job) (freshpath_consensus_term) > count by (job) (up{role="source"}) / 2
      - record: freshpath:region_cut_off
        expr: |-
          count by (job, region) (up{job=~"freshpath.*"})
          and on (job) freshpath:node_current{role="replica"} == 1
          unless on (job, region) freshpath:node_current == 1

      - alert: FreshpathSourceOutage
        expr: |-
          freshpath:source_unavailable unless freshpath:source_has_majority
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "No source member has a recent watermark. Writes fail and every path ages."
          runbook: docs/operate/runbook.md#freshpathsourceoutage

      - alert: FreshpathNoLeader
        expr: |-
          freshpath:source_unavailable and freshpath:source_has_majority
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "A majority of the source members runs, but no leader confirms watermarks."
          runbook: docs/operate/runbook.md#freshpathnoleader

      - alert: FreshpathLeaderChanged
        expr: |-
          max by (job) (changes(freshpath_consensus_term[5m])) > 0
        labels: {severity: info}
        annotations:
          summary: "The source held an election in the last 5 minutes."
          runbook: docs/operate/runbook.md#freshpathleaderchanged

      - alert: FreshpathMemberRecovering
        expr: |-
          freshpath_consensus_recovering == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot trust its disk and waits to recover."
          runbook: docs/operate/runbook.md#freshpathmemberrecovering

      - alert: FreshpathMemberLagging
        expr: |-
          freshpath:node_current{role="source"} == 0
          unless on (job, node) freshpath_consensus_recovering == 1
          unless on (job) freshpath:source_unavailable
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has no recent watermark, while another member has."
          runbook: docs/operate/runbook.md#freshpathmemberlagging

      - alert: FreshpathRegionCutOff
        expr: |-
          freshpath:region_cut_off
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No node of {{ $labels.region }} is current, while other regions are."
          runbook: docs/operate/runbook.md#freshpathregioncutoff

      - alert: FreshpathGatewayLagging
        expr: |-
          freshpath:node_current{role="gateway"} == 0
          unless on (job, region) freshpath:region_cut_off
          unless on (job) freshpath:source_unavailable
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} lags, although the source is current."
          runbook: docs/operate/runbook.md#freshpathgatewaylagging

      - alert: FreshpathReplicasLagging
        expr: |-
          count by (job, region) (freshpath:node_current{role="replica"} == 0)
          unless on (job, region) freshpath:region_cut_off
          unless on (job) freshpath:source_unavailable
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas of {{ $labels.region }} lag, and subscribers eject them."
          runbook: docs/operate/runbook.md#freshpathreplicaslagging

      - alert: FreshpathViewBuilderStalled
        expr: |-
          freshpath:node_current{role="view"} == 0
          and on (job) freshpath:node_current{role="replica"} == 1
          unless on (job, region) freshpath:region_cut_off
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} lags, although a replica is current."
          runbook: docs/operate/runbook.md#freshpathviewbuilderstalled

      - alert: FreshpathCacheLagging
        expr: |-
          freshpath_cache_stream_age_seconds{dataset="base"} > ignoring (dataset) freshpath_node_lag_threshold_seconds
          and on (job, region) freshpath:node_current{role="replica"} == 1
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} lags, although a replica of its region is current."
          runbook: docs/operate/runbook.md#freshpathcachelagging

      - alert: FreshpathCapReached
        expr: |-
          sum by (job) (rate(freshpath_cache_refusals_total{code="no_token"}[1m])) > 0
          and on (job) 2 * sum by (job, node) (rate(freshpath_source_escalations_total[1m]))
            >= on (job) group_left min by (job) (freshpath_source_max_escalation_rate) / count by (job) (up{role="source"})
          unless on (job) freshpath:source_unavailable
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} keys a second get no escalation token."
          runbook: docs/operate/runbook.md#freshpathcapreached

      - alert: FreshpathPathStale
        expr: |-
          count by (job, path, region) (freshpath_path_age_seconds > freshpath_path_max_fresh_age_seconds)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.path }} is past its budget on {{ $value }} caches of {{ $labels.region }}."
          runbook: docs/operate/runbook.md#freshpathpathstale

      - alert: FreshpathReadsRefused
        expr: |-
          sum by (job, path) (rate(freshpath_cache_refusals_total{code!~"invalid_floor|too_large"}[1m]))
            / sum by (job, path) (rate(freshpath_cache_hits_total[1m]) + rate(freshpath_cache_misses_total[1m])) > 0.001
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the keys of {{ $labels.path }} are refused."
          runbook: docs/operate/runbook.md#freshpathreadsrefused

      - alert: FreshpathRowsFailed
        expr: |-
          max by (job, view) (freshpath_view_failed_rows) > 0
          or max by (job, table) (freshpath_postgres_failed_rows) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} rows of {{ $labels.view }}{{ $labels.table }} cannot be evaluated or converted."
          runbook: docs/operate/runbook.md#freshpathrowsfailed

      - alert: FreshpathViewMemoryHigh
        expr: |-
          sum without (view) (freshpath_view_memory_bytes) / freshpath_view_max_memory_bytes > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The views on {{ $labels.node }} use {{ $value | humanizePercentage }} of builder.max_memory."
          runbook: docs/operate/runbook.md#freshpathviewmemoryhigh

      - alert: FreshpathViewOutOfMemory
        expr: |-
          freshpath_view_out_of_memory == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has dropped {{ $labels.view }}, which does not fit builder.max_memory."
          runbook: docs/operate/runbook.md#freshpathviewoutofmemory

      - alert: FreshpathConnectorNotStreaming
        expr: |-
          freshpath_postgres_streaming == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} receives no changes from PostgreSQL."
          runbook: docs/operate/runbook.md#freshpathconnectornotstreaming

      - alert: FreshpathTableBlocked
        expr: |-
          max by (job, table) (freshpath_postgres_table_state{state="blocked"}) == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.table }} and its views are refused until its schema or its mapping is repaired."
          runbook: docs/operate/runbook.md#freshpathtableblocked

      - alert: FreshpathTableLoading
        expr: |-
          max by (job, table) (freshpath_postgres_table_state{state="loading"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.table }} and its views are refused while it is loaded from PostgreSQL."
          runbook: docs/operate/runbook.md#freshpathtableloading

      - alert: FreshpathWALRetained
        expr: |-
          max by (job, slot) (freshpath_postgres_retained_wal_bytes) > 4 * 1024 ^ 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Replication slot {{ $labels.slot }} retains {{ $value | humanize1024 }}B of WAL."
          runbook: docs/operate/runbook.md#freshpathwalretained

      - alert: FreshpathStandbyUnfenced
        expr: |-
          max by (job) (freshpath_postgres_unfenced_standby) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "PostgreSQL has a standby without a quorum or fencing."
          runbook: docs/operate/runbook.md#freshpathstandbyunfenced

      - alert: FreshpathWritesFailing
        expr: |-
          sum by (job) (rate(freshpath_forwarding_transactions_total{outcome=~"unavailable|unknown"}[30s])) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize }} transactions a second are unavailable or have an unknown outcome."
          runbook: docs/operate/runbook.md#freshpathwritesfailing

      - alert: FreshpathWriteBackPressure
        expr: |-
          avg_over_time(freshpath_forwarding_queued_bytes[30s]) > 1024 * 1024
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize1024 }}B of transactions wait on {{ $labels.node }}."
          runbook: docs/operate/runbook.md#freshpathwritebackpressure

      - alert: FreshpathCacheOverloaded
        expr: |-
          rate(freshpath_node_shed_reads_total{role="cache"}[30s]) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} sheds {{ $value | humanize }} reads a second."
          runbook: docs/operate/runbook.md#freshpathcacheoverloaded

      - alert: FreshpathNodeDown
        expr: |-
          up{job=~"freshpath.*"} == 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} does not answer."
          runbook: docs/operate/runbook.md#freshpathnodedown

      - alert: FreshpathNodeRestarted
        expr: |-
          changes(process_start_time_seconds{job=~"freshpath.*"}[5m]) > 0
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.node }} restarted in the last 5 minutes."
          runbook: docs/operate/runbook.md#freshpathnoderestarted

      - alert: FreshpathClockOffset
        expr: |-
          abs(freshpath_node_wall_time_seconds - timestamp(freshpath_node_wall_time_seconds)) > 10
        for: 1m
        labels: {severity: info}
        annotations:
          summary: "The wall clock of {{ $labels.node }} differs from that of Prometheus by {{ $value | humanizeDuration }}."
          runbook: docs/operate/runbook.md#freshpathclockoffset

      - alert: FreshpathDiskFailure
        expr: |-
          increase(freshpath_replica_disk_full_total[5m]) > 0
          or increase(freshpath_replica_rebuilds_total[5m]) > 0
          or increase(freshpath_view_disk_errors_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} is full, failing or corrupt."
          runbook: docs/operate/runbook.md#freshpathdiskfailure

      - alert: FreshpathCertificateExpiring
        expr: |-
          min by (job) (freshpath_security_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A node certificate expires in {{ $value | humanizeDuration }}."
          runbook: docs/operate/runbook.md#freshpathcertificateexpiring

      - alert: FreshpathAuthenticationFailures
        expr: |-
          sum by (job) (rate(freshpath_security_authentication_failures_total[1m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} tokens or handshakes a second are refused."
          runbook: docs/operate/runbook.md#freshpathauthenticationfailures
