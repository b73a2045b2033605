# The rotation of an admin token did not suspend a cut-off node

- **Found by:** an independent test of the fixes (model-labelled), area operator's tools.
- **How it showed:** a cut-off cache had missed the new token, refused the command's notice, and went on serving the revoked token. The command exited with 1, and called the cache unreachable.
- **Cause:** a notice needs a token that the node knows.
- **What remains:** the node gets the same bytes from the holder of a token that it has missed as from a stranger who invents one, and a stranger must not be able to suspend it. This is part of [known-16-unconfirmed-budget](known-16-unconfirmed-budget.md).
  The command now says that the node keeps its old tokens, and that a second run with `--identity-dir` suspends it.
- **Test:** `TestRevocationNamesTheIdentityForANodeThatLacksTheCallersToken` in `cmd/freshpath`.
- **Cost:** None.
