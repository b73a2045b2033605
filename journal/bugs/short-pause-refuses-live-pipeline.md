# After a cache's pause of 150 ms, an open connection's pipeline was refused as overtaken by earlier writes

- **Found by:** an independent test (model-labelled), area the fixes of late writes. It is a regression from the fix of late-segment-hides-cache-pause.md.
- **How it showed:** a client writes 100 keys through one cache, and then sends 100 `SET`s (6 KiB) of them to another, during or just after its pause of 150 ms. All get `UNAVAILABLE` in 7 to 10 of 16 rounds. No data is lost.
- **Cause:** a sweep that is 50 ms late counts as a pause, so the input is dated up to 400 ms before the pause, and before the client's own acknowledged writes. The idle link to the leader counts as a stall.
- **Fix:** no stall counts as a close any more: see long-tail-hides-closed-connection-remainder.md. The early date now costs only a challenge. The script fails 0 of 16 rounds.
- **Test:** the open connections of `TestOvertakenWriteBeforeBacklogCommitsOnlyIfOpen` in `internal/write`.
- **Cost:** that of the probe.
