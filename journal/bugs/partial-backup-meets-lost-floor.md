# A backup of shards at different indexes meets a lost floor (open)

- **Found by:** an independent test (model-labelled).
- **Promise:** a session's reads reflect its own commits (C8), and a restored cluster refuses a floor whose commit the backup lacks.
- **Trigger:** the source is lost while one shard's replicas lag. `backup --allow-stale` saves the shards at indexes 6 and 8, and warns of that. The backup is restored.
- **Got:** `FGET KEY AFTER 7`, for the key that commit 7 wrote in the lagging shard, is `fresh` with the earlier value. With both shards at index 6 it is `invalid_floor`.
- **Repeats:** every run. 681ca51c meets every lost floor.
- **Cause:** `verifyBackup` in `cmd/freshpath/restore.go` copies only `Header.AsOf`, the highest shard's index, into `RestoreState`. The gap starts there, and ignores `Header.LowestAsOf`.
- **Suggested fix:** store `LowestAsOf` in `RestoreState`, and start the gap at it if it is set.
- **Test:** `test/knownbugs/testdata/operator/partial-backup-meets-lost-floor/run`, as an expected failure.
