# One emptied member failed `backup --allow-stale` with a token

- **Found by:** an independent test (model-labelled) of [the fix of stale backups](stale-backup-skips-waiting-member.md), which caused it.
- **How it showed:** in a secured cluster that committed, one member waited on an empty disk. The command exited with 1, because that member "may have the most recent data".
- **Cause:** it failed for every node that withheld its status from the token.
- **Fix:** it does so only if no node is current, and that node has a cluster ID.
- **Test:** `TestStaleBackupPassesAMemberThatCannotVerifyTheToken` in `cmd/freshpath`.
- **Cost:** none.
