# The rotation of an admin token did not suspend a cut-off node

- **Found by:** an independent test of the fixes (model-labelled), area operator's tools.
- **How it showed:** a cut-off cache had missed the new token, refused the command's notice, and went on serving the revoked token. The command exited with 1, and called the cache unreachable.
- **Cause:** a notice needed a token that the node knows.
- **Fix:** the command then asks a source member for a grant: an HMAC of the cluster ID, the versions and the SHA-256 of its settings, under a key that derives from `node.key`. The grant replaces the token
  for that one notice. A node that has those versions closes the connection, so a former admin's grant does nothing. `config apply` uses it too.
- **Test:** `TestRevocationSuspendsANodeThatLacksTheCallersToken` in `cmd/freshpath`, and `TestGrantAllowsOnlyItsOwnNotice`.
- **Cost:** one more call. A node with another key than the member's refuses the grant, and the command then names `--identity-dir`.
