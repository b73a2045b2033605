# The metrics of `verify` accept a token that was revoked without the source (open)

- **Found by:** an independent test (model-labelled), area the operator's tools.
- **Promise:** beyond loopback, the metrics take "any credential, as a node does" (docs/operate/verify.md). A node that a revocation reaches refuses the token, also while the source is down (docs/operate/security.md).
- **How it showed:** with two of three members down, `credential revoke --identity-dir` made every running node refuse a token. `verify` still served its metrics to that token 15 s later.
  The command exits with 1 and names the two members, but not `verify`. With the source up, `verify` refuses the token. The metrics hold names and counts, and no rows.
- **Cause:** `serveMetrics` polls `/v1/settings`, which has only the stored credentials and not the pending revocations. Its guard also has no `HasExpiredSettings`, so by the code, one that is cut off keeps its credentials without limit.
- **Suggested fix:** give admins the pending hashes in a header of `/v1/settings`, poll every role during an outage, and pass them to `Guard.RevokeTokens`. Refuse tokens once no node has answered for the settings' limit.
  Omitting those credentials from the reply would break a repeated `credential revoke`, which looks up their hashes there.
- **Test:** the expected failure in `test/knownbugs`.
