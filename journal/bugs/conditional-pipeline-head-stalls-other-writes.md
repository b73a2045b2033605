# A pipeline that starts with a conditional write delays its cache's other writes (open)

- **Found by:** an independent test (model-labelled), area histories. It is a regression from long-tail-hides-closed-connection-remainder.md.
- **How it shows:** three feeds with common keys start each pipeline with `SET NX`. Over 1,200 of their writes are refused in 8 s, and unrelated writes wait about 850 ms. Nothing is lost.
- **Cause:** that reply has no predictable byte, so the probe waits for its whole timeout, and the leader holds the later batches of the lane.
- **Fix:** none. With that write in a batch of its own, one run still had 321 refusals and the same delay.
- **Test:** the expected failure in `test/knownbugs`.
