# The rotation of an admin token did not suspend a cut-off node

- **Found by:** an independent test of the fixes (model-labelled), area operator's tools.
- **How it showed:** a cut-off cache had missed the new token, refused the command's notice, and went on serving the revoked token. The command exited with 1, and called the cache unreachable.
- **Cause:** a notice needs a token that the node knows.
- **What remains:** the bug is open. A stranger must not be able to suspend a node, so the notice would have to carry a signature of the source and pass the handshake without a token. That was not tried.
  The command now says that the node keeps its old tokens, and that a second run with `--identity-dir` suspends it.
- **Test:** `TestRevocationNamesTheIdentityForANodeThatLacksTheCallersToken` in `cmd/freshpath`.
- **Cost:** None.
