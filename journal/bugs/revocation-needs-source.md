# No token could be revoked while the source was down

- **Found by:** the project had recorded it as a limit, and a review (model-labelled) gave it a script.
- **How it showed:** `credential revoke` failed, and the caches went on serving the token.
- **Cause:** a revocation was only a change of the settings' row.
- **Fix:** if no leader answers, the command sends the token's hash to every node. A node refuses the token, and keeps the hash in `pending-revocations.json` and in its volatile evidence.
  Every watch merges the hashes of its two nodes, and the leader stores them as an ordinary revocation. The command still exits with 1, and names the nodes that it has not reached.
- **Why the hashes have no version:** a node that issued one would confirm a version that it does not have, and its list could replace a credential that the source has added.
- **Why it needs the node identity:** a node without a source has the same state in two executions. In one the source is down, and admin A revokes B. In the other the node is cut off, the source has revoked A, and A's thief revokes B.
  A revocation spreads and is final, so accepting A's token would let a revoked token revoke every other one.
- **Test:** `TestRevocationWithoutTheSource` in `cmd/freshpath`, and `TestPendingRevocationOutlastsARebootAndLaterCredentials`.
- **Cost:** one more file in a data directory, and one more byte in each watch and its reply.
