# A source that was rolled back into its restore refused every write

- **Found by:** an independent test (model-labelled), area operator's tools.
- **How it showed:** the source returned on a disk snapshot from the time of a `restore`, and the operator ran `declare-lost`. Over half of the backup's rows read as fresh and absent, every write was refused, and so was another `restore`.
  On a snapshot from before the restore, a second `restore` stopped all writes itself.
- **Cause:** the source's fence rolled back with its rows, but the other nodes returned settings that said that the restore had finished.
- **Fix:** the source's row decides. While it names an unfinished restore, the leader puts the settings back into the running state, so caches refuse and the command can run again.
- **Test:** `TestRestoreRunsAgainAfterTheSourceIsRolledBack` in `cmd/freshpath`, for both snapshots.
- **Cost:** the leader of a restored cluster reads one more row every 100 ms.
