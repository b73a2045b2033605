# One bad row kept `cluster up` from starting

- **Found by:** an independent test (model-labelled), area operator's tools. The fix of `known-13-unkeyed-view-input` had caused that case.
- **How it showed:** after a row whose view key was an array, `cluster up` waited for 3 minutes and stopped every node, at each run. So it did for a blocked PostgreSQL table, a dropped view, a topology without builders, and a restore that was interrupted just after it had stopped the commits.
- **Cause:** it required a fresh answer from every table and view, and a repair needs a running cluster.
- **Fix:** it does not wait for a view's failed row, nor for a table that the diagnosis of `status` calls blocked or out of memory, nor for a view without builders, nor for commits that a restore has stopped.
- **Test:** `TestClusterStartsWithAViewThatNeedsARepair` and `TestClusterStartsAfterARestoreHasOnlyStoppedCommits` in `cmd/freshpath`, and `TestClusterStartsWithABlockedTable` in `test/postgres`.
- **Cost:** while a probe fails, the source and the builders are asked for their status once a second.
