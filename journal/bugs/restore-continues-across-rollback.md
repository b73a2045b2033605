# A `restore` that continued across a rollback succeeded with rows missing

- **Found by:** an independent test (model-labelled), area operator's tools.
- **How it showed:** the source returned on a copy from earlier in the same restore. The running command continued, 150 of 600 rows read as fresh and absent, and another run was refused.
- **Cause:** the copy had the same run ID, so the source accepted the run's later transactions and its completion.
- **Fix:** each transaction of a run, and its completion, requires the version of a key that the previous one has written. The run fails, the cluster stays closed, and another run writes the missing rows.
  The first fix refused only a completion in a later epoch. A second test completed the restore before any node had shown the rollback.
  An `import` closes nothing, so its lost rows are a part of the accepted loss like any other commit. To write them again by itself could overwrite later writes.
- **Test:** `TestRunningRestoreFailsAfterTheSourceIsRolledBack` in `cmd/freshpath`.
- **Cost:** one more condition in each transaction of a restore.
