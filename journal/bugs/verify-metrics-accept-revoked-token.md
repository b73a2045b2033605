# The metrics of `verify` accepted a token that was revoked without the source

- **Found by:** an independent test (model-labelled), area the operator's tools.
- **Promise:** beyond loopback, the metrics take "any credential, as a node does" (docs/operate/verify.md). A node that a revocation reaches refuses the token, also while the source is down (docs/operate/security.md).
- **How it showed:** with two of three members down, `credential revoke --identity-dir` made every running node refuse a token. `verify` still served its metrics to that token 15 s later.
  The command exits with 1 and names the two members, but not `verify`. With the source up, `verify` refuses the token. The metrics hold names and counts, and no rows.
- **Cause:** `serveMetrics` polls `/v1/settings`, which has only the stored credentials and not the pending revocations. Its guard also has no `HasExpiredSettings`, so by the code, one that is cut off keeps its credentials without limit.
- **Fix:** `verify` also presents each request's token to up to eight nodes, and serves it only if one accepts it and none rejects it.
- **Rejected on paper:** pending revocations in `/v1/settings`. `verify` would repeat the nodes' rules for those and for expired settings.
- **Test:** `TestVerifyMetricsBeyondLoopbackNeedACredential`.
- **Cost:** a scrape with a token makes up to eight requests, waits up to 2 s for a silent node, and gets 503 while none of them replies.
