# A half-closed transaction is dated by its answered `MULTI` (open)

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** a client reads the reply to `MULTI`, another cache commits the key, and 0.2 s later the client sends `SET` and `EXEC` and half-closes. It got `UNAVAILABLE` in 30 of 30 rounds.
- **Cause (from the code):** `parseInput` ends no request within a transaction, so `recordUnansweredInput` dates the input by the previous read.
- **State:** open, and no fix was tried. It is a regression from [the fix of a lost write](slow-upload-is-dated-after-close.md), which was kept because that bug was worse.
- **Test:** the expected failure in `test/knownbugs`.
