# `TestRandomStatementsMatchSQL` failed on a stalled host

- **Found by:** CI, whose log omitted the assertion. 47 runs on starved cores passed.
- **How it showed:** with random pauses of the server's processes, 4 of 17 runs failed with "change log is truncated". That CI's failure was the same is inferred.
- **Cause:** the test was wrong. It restarted one connector without its volatile directory, as after a reboot. If a stall of 3 s then ended both sessions before that connector's first watermark, a snapshot followed, as documented. The test compares whole streams, which a snapshot ends.
- **Fix:** that restart keeps the volatile directory, as the other connector's already did. The assertions are unchanged. `TestLaggingConnectorDetectsDivergence` covers the reboot.
