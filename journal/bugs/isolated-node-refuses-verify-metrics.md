# One isolated node made the metrics of `verify` refuse a valid token

- **Found by:** an independent test (model-labelled) of [the fix for revoked tokens](verify-metrics-accept-revoked-token.md). It is a regression of that fix.
- **Promise:** beyond loopback, the metrics take any credential (docs/operate/verify.md).
- **Trigger:** a node is cut off from the others, but `verify` reaches its HTTP address. `credential add` then stores a token, as in a rotation.
- **How it showed:** the connected nodes accepted the token, and `verify` answered 401 for all 15 s, in 2 of 2 runs. 2a49b363 and the control answer 200.
  That lasts until the node's settings expire, which takes 24 h with the default paths.
- **Cause:** `requireAcceptedToken` (cmd/freshpath/verify_metrics.go) takes each 401 for a revocation. A node gives the same reply for a token that it has never heard of.
- **Fix:** after a 401, `verify` fetches that node's settings. It ignores the reply if those lack the token and have older credentials than its own.
- **Test:** `test/knownbugs/testdata/operator/isolated-node-refuses-verify-metrics/regression`.
