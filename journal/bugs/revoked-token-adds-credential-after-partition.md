# A token that was revoked without the source could add a credential when a partition of the source ended

- **Found by:** an independent test of the fixes (model-labelled).
- **How it showed:** the source was cut off, and `credential revoke --identity-dir` reached only the other nodes. Just after the partition, the token added an admin credential, which stayed:
  in 1 of 3 rounds with one member, and in 2 of 3 with three. After 5 s the token was refused.
- **Cause:** a member asked for such revocations in the background, and only after it had been down or not current. A leader that is cut off from the other roles stays current.
- **Fix:** the leader asks after the arrival of each change of the settings, or state of a restore, whose sender has a token. It asks every other member, and 16 nodes from each region in turn. The background task is gone.
- **What remains:** a leader that reaches no node with the revocation accepts the token, and the command has named it. It has the same state if those nodes are down and nothing was revoked, when an admin must be able to replace them.
- **Test:** `TestTokenThatWasRevokedWithoutTheSourceAddsNoCredentialAfterAPartition`, `TestTokenThatWasRevokedWithoutTheSourceBeginsNoRestoreAfterAPartition` and `TestCollectionAsksEachOtherMemberAndEachRegion`.
- **Cost:** each such change takes a TLS connection to those nodes, and 2 s while one of them is silent. The commands add that time to `--timeout`.
