# One slow pipeline delays other clients' writes (open)

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** one open pipeline at 1 Mbit/s writes a key that another cache writes too. The mean latency of an unrelated key's writes rose from 5 ms to between 153 and 212 ms, and the maximum to 2 s, in three runs.
- **Cause (from the code):** `answerChallenge` holds the batch for the pipeline's probes, and with it the later batches of the lane.
- **State:** open, and no fix was tried. It is a regression from [the fix of a lost write](reply-to-closed-client-moves-send-time.md), which was kept because that bug was worse.
- **Test:** the expected failure in `test/knownbugs`, which is skipped without a network namespace and TUN.
