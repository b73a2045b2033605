# An outdated table starved the watches of views over other tables

- **Found by:** a model tester.
- **How it showed:** a watch of 100,000 rows of a view got 10 resets and no watermark in 12 s, after a column of another table was renamed.
- **Cause:** the source repeats such a status every 250 ms, and any status row broke the queue of every watch with a view.
- **Fix:** a status row breaks a queue only if the watch depends on its table, or if it blocks a watched view. An unchanged repetition during the load of a new mapping breaks none.
- **Test:** `TestStatusOfOtherTableResetsNoWatch` in `internal/role/cache`; `TestGapAndStatusBreakQueues` and `TestRepeatedStagingStatusBreaksNoQueue` in `internal/stream/fanout`.
- **Cost:** a feed that has seen such a load keeps decoding its stream until the load ends, even without watches.
