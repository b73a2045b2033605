# A view with a join that was served from disk could never be rebuilt

- **Found by:** a model tester.
- **How it showed:** 70,000 prices that join a product of 3 KB were served in 133 MiB. With an empty disk, each backfill ended `out_of_memory` at 256 MiB.
- **Cause:** a load offered a spill every 65,536 joined rows, or every 4,096 groups, whatever their size, and checked the limit more often.
- **Fix:** a run between two offers also ends after 4 MiB or an eighth of the pipeline's memory. A load that is about to move to disk is not dropped. See [the design](../view-memory-shares.md).
- **Test:** `TestJoinThatExceedsMemoryIsBuiltOnDisk`.
- **Cost:** a load of wide joined rows evaluates fewer chunks in parallel. That was not measured.
