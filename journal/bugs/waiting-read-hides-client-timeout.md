# A closed pipeline overwrote a newer write if its client had timed out on a read

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** a `GET` waited in a partitioned cache. Its client sent a `SET` with 1 MB behind it, timed out, closed, and rewrote the key elsewhere. The old value won in 9 of 17 rounds.
- **Cause:** the stall detector counted a client's wait only from its oldest write.
- **Fix:** the probe of long-tail-hides-closed-connection-remainder.md needs no stall. The script now loses 0 of 6.
- **Test:** `TestOvertakenWriteBeforeBacklogCommitsOnlyIfOpen` in `internal/write`.
- **Cost:** that of the probe.
