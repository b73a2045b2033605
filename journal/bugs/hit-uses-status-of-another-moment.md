# A hit pairs its entry with the table status of another moment

- **Found by:** an independent test (model-labelled), as a lead from the code of [a similar bug](snapshot-read-returns-replaced-row.md). The search for more of its kind found the second case. Neither has shown in a running cluster.
- **Promise:** C4 and C20.
- **Cause:** a hit takes no lock. It loaded the statuses after its entry, and relied on a later status having a later index, which turns the hit into a miss. Two cases break that:
  1. An outdated table's index is the start of its last valid interval. If a cleanup and its end apply between the two steps, a staged row resolves to the value from before the reload.
  2. A stream's reset (`StartGeneration`) drops the statuses, and leaves the entries in the table. A read that had loaded the earlier generation then used them without a status, and returned a half-converted row of an unavailable table.
- **Fix:** `answerWithoutLock` compares the statuses and the generation with those from before the lookup. If they differ, the key takes the path with the lock. Pages had compared the statuses only, and now share this check.
- **Other readers,** by reading: fills, escalations, patched pages and partition copies take the rows and the status under one lock. Watches read staged rows again through those paths. Replicas read the status with the keys, and snapshots compare its version before and after.
- **Tests:** `TestHitIsNotResolvedWithStatusFromAfterItsLookup` and `TestHitIsNotAnsweredAfterNewGenerationDropsItsStatus` stop a read between its steps. Without the check they get the replaced and the half-converted value.
- **Cost:** a call and two atomic loads for each hit. `BenchmarkHit` with `hot_share=0.5` on one core of a busy machine, medians of 8 alternating runs: 488 to 507 ns for one key, and 99 to 93 ns per key in batches of 32. Runs differ by up to 44%, so this shows no change.
