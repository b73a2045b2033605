# A closed pipeline of a cut-off cache overwrote a newer write after a change of leader

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** a cache was partitioned for 1 s. Its client closed a long pipeline and wrote a newer value elsewhere, the leader stopped, and the partition healed. The old value won in 8 of 8 rounds.
- **Cause:** the first fix of failover-drops-live-pipeline-writes.md spared the writes of every cache that had kept running. A running cache that is cut off misses later writes too.
- **Fix:** the new leader decides by the time of its last entry of an earlier term, as that entry describes. The script now loses 0 of 4.
- **Test:** `TestBacklogSurvivesFailoverUnlessClosed` in `internal/write`.
- **Cost:** a live long pipeline of such a cache loses its writes in flight to `UNAVAILABLE` or `UNKNOWN`.
- **Since replaced:** the probe of long-tail-hides-closed-connection-remainder.md has replaced the stall detector, with its costs. The script still passes.
