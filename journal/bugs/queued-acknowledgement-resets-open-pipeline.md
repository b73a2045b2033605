# Open pipelines on a saturated uplink are refused or disconnected (open)

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** four open pipelines of 2 KB `SET`s share 1 Mbit/s with a queue of 1 s, and another cache writes their key. Two connections ended, and 250 of 500 writes succeeded, in 3 of 3 runs. With queues of 0.6, 0.3 and 0.1 s, 293, 499 and 500 did, in one run each.
- **Cause (from the code):** input that ends within a command needs a probe, whose acknowledgement waits in the uplink's queue. `waitForAcknowledgement` times out, and reports a close.
- **State:** open, and no fix was tried. It is a regression from [the fix of a lost write](reply-to-closed-client-moves-send-time.md), which was kept because that bug was worse.
- **Test:** the expected failure in `test/knownbugs`, which is skipped without a network namespace and TUN.
