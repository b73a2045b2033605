# A stopped first member on an old disk replaced the majority's history

- **Found by:** an independent test (model-labelled), area source recovery.
- **How it showed:** a restarted cache briefly reached a first member that led alone on a disk from before the growth. 20 of 20 saved prices then read fresh with their previous values, in 5 of 5 runs.
- **Cause:** 709e5c4 restarted the member at the cache's later topology. It saved the branch but not the observed members, so the next process started an epoch alone, and the majority gave way to that.
- **Fix:** that stop is undone, with the old-disk case of `TestLateCacheStopsFirstMemberFromBeforeGrowth`. Such a member again serves until another member, or a node with a later commit, reaches it.
  Not built: the same stop with the observed members in a marker file. It would only shorten the time in which that member serves alone, and would add a stop that rests on topology versions, which two histories use twice.
  An epoch that it starts alone [no longer replaces the majority](undeclared-epoch-replaces-majority.md).
- **Test:** `TestOldFirstMemberStartsNoEpochAlone` in `test/knownbugs`.
