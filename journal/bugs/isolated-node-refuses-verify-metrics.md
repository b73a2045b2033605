# One isolated node makes the metrics of `verify` refuse a valid token (open)

- **Found by:** an independent test (model-labelled) of [the fix for revoked tokens](verify-metrics-accept-revoked-token.md). It is a regression of that fix.
- **Promise:** beyond loopback, the metrics take any credential (docs/operate/verify.md).
- **Trigger:** a node is cut off from the others, but `verify` reaches its HTTP address. `credential add` then stores a token, as in a rotation.
- **How it showed:** the connected nodes accepted the token, and `verify` answered 401 for all 15 s, in 2 of 2 runs. 2a49b363 and the control answer 200.
  That lasts until the node's settings expire, which takes 24 h with the default paths.
- **Cause:** `requireAcceptedToken` (cmd/freshpath/verify_metrics.go) takes each 401 for a revocation. A node gives the same reply for a token that it has never heard of.
- **Suggested fix:** have a node's 401 say whether it knows the token as revoked (`Guard.invalidHashes`), or with which version of the credentials it has judged. Ignore a 401 from older credentials than those of `verify`.
- **Test:** `test/knownbugs/testdata/operator/isolated-node-refuses-verify-metrics/run`, an expected failure.
