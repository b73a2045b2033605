# After a short stall, a pipeline that is flushed in blocks gets `UNAVAILABLE` (open)

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** a client flushes 4 KiB every 50 ms, another cache writes its key, and the source pauses for 0.6 s. 59 of 240 writes were refused. It showed in 3 of 3 runs. In 20 of 90 later runs, a probe had already sent the prefix of the refused write's reply, so the cache reset the connection.
- **Cause (from the code):** `WaitForDrain` includes `expectsRestOfRequest`, which stays true while reads end within a command. Leaving that out would admit the write of a client that half-closes on a slow link during the stall.
- **State:** open, and no fix was tried. It is a regression from [the fix of a lost write](reply-to-closed-client-moves-send-time.md), which was kept because that bug was worse.
- **Test:** the expected failure in `test/knownbugs`. It counts a reset as the bug only if the cache has counted it as `failed_probed_write`. Its first version took each reset for its own error, and so could fail CI by chance.
