# An old disk gave a revoked token its status

- **Found by:** an independent test of the fixes (model-labelled).
- **How it showed:** a cut-off head that restarted on an old copy of its disk answered the token's `/v1/status` with 200. By reading, its status page also showed every other node's status.
- **Cause:** only rows and admin routes asked whether the node can verify a token.
- **Fix:** status, metrics and the status page answer such a token with 503, the reason for which the node waits and the cluster ID. A node without stored settings does so for its topology and configuration too.
  Stored settings stay readable, because settings that accept a token precede its revocation, and `credential revoke` through such a node needs the addresses. A cache's routes stay readable for the same reason.
- **Test:** `TestOldDiskExportsNothingToARevokedToken`.
- **Cost:** a node that is suspended, or that has rebooted while the source is down, cannot be scraped with a token, and `status` shows only its reason without `--identity-dir`.
