# A late reply read the options of a read that had ended

- **Found by:** an independent test (model-labelled) of a build with the race detector, while replicas were killed. No harm was seen.
- **Cause:** `measureNetworkDelay` took the shard's budget from the `ReadOptions`, which a cache reuses for its next fill.
- **Fix:** a read keeps its budget itself.
- **Test:** `TestLateReplyDoesNotReadTheOptionsOfAnEndedRead`, under `-race`.
