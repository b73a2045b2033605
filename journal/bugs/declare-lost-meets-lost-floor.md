# The older rows meet the floor of a commit that declare-lost has given up (open)

- **Found by:** a model's review of the restore's gap.
- **How it shows:** after the declaration, `FGET KEY AFTER` a lost commit is `fresh` with the row from before it. A watch continues with that row.
- **Cause:** an epoch starts above every lost index, and no cache knows the index at which the surviving history ends.
- **A design that was not built:** the epoch stores that index, and the leader adds the gap to `config.Restore.Gaps`. Three things are missing.
  Settings arrive beside the stream, so a cache would meet lost floors until it has them: the gap must travel in the lineage, which changes the stream and the epoch's row.
  Nearly every active session has read a lost index, and unlike after a restore its process keeps running. So a pooled Redis connection, a watch and a Go replica each need a way to start again, or they are refused for good.
  An old copy that has been served repeats lost indexes, which no gap can tell apart.
- **Test:** `test/knownbugs/testdata/history/declare-lost-meets-lost-floor/run`, as an expected failure.
