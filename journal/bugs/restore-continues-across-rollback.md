# A `restore` that continued across a rollback succeeded with rows missing

- **Found by:** an independent test (model-labelled), area operator's tools.
- **How it showed:** the source returned on a copy from earlier in the same restore, and the operator accepted the loss. The running command exited with 0, 150 of 600 rows read as fresh and absent, and another run was refused.
- **Cause:** the copy had the same run ID, so the source accepted the run's later transactions and its completion.
- **Fix:** the source refuses the completion of a run that began before the current epoch. The cluster stays closed, and another run writes the missing rows.
  An `import` closes nothing, so its lost rows are a part of the accepted loss like any other commit.
- **Test:** `TestRunCannotCompleteInLaterEpoch` in `internal/control/backup`.
- **Cost:** any epoch during a restore requires another run, and the first one reports that only after its last row.
