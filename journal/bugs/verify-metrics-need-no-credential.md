# `verify` served its metrics to anyone

- **Found by:** a model's review of the manual.
- **How it showed:** by reading. `--metrics-address` took any address, and named a secured cluster's paths, tables and caches without a credential.
- **Cause:** it had an HTTP server of its own.
- **Fix:** it uses that of the nodes. Beyond loopback it needs `--identity-dir`, and follows the cluster's credentials every second.
- **Test:** `TestVerifyMetricsBeyondLoopbackNeedACredential` in `cmd/freshpath`.
- **Cost:** a remote scraper needs TLS and a token, as it does for the nodes.
