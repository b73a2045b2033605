# A reply from just before a pause passed for proof that the client was open after it

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** a cache was paused right after a send call. Its client sent a `SET` with 1 MB behind it, closed, and rewrote the key elsewhere. The old value won in 9 of 27 rounds.
- **Cause:** output was dated after its system call.
- **Fix:** it is dated before. The script now loses 0 of 30.
- **Test:** `TestOutputIsDatedBeforeItsSystemCall` in `internal/transport/delivery`.
- **Cost:** none.
