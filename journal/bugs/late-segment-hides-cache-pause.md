# After a cache's pause of 450 ms, a closed pipeline still overwrote a newer write

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** as long-tail-hides-closed-connection.md, but the client sent the tail 250 ms after the first part. The old value won in 2 to 5 of 5 rounds.
- **Cause:** the kernel merges waiting segments and keeps the latest timestamp, which the cache trusted for waits of up to 600 ms. The first write then seemed to have waited through only a part of the pause.
- **Fix:** a gap of over 250 ms between two sweeps of the sockets shows a pause. Input from before its end is dated by when its socket was last seen empty. The script now loses 0 of 5.
- **Test:** `TestLateSegmentHidesNoPause` in `internal/transport/delivery`.
- **Cost:** just after such a gap, a half-closed write can again count as overtaken by one from up to 0.4 s before it.
