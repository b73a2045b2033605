# A restored cluster accepted a first admin token that the original had revoked

- **Found by:** an independent test (model-labelled), as a lead from the code.
- **How it showed:** `restore` filled a new cluster that had the same node identity, and so the same `admin.token`.
- **Cause:** a new cluster starts with the identity's first token, and a backup holds no credentials.
- **Fix:** a backup's header has that token's hash if the cluster refuses the token. `restore` refuses a cluster that accepts it.
- **Test:** `TestRestoreRefusesAClusterThatAcceptsARevokedFirstToken`.
- **Cost:** an optional field in the header, and two commands before such a restore. A backup from before the revocation, or from an earlier release, cannot show it.
  After a change of the authority, the original has never accepted the new first token, and the same two commands are needed.
