# A failover failed thousands of writes of a live pipeline

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** the only client sent 40,000 `SET`s to distinct keys while the leader was paused for 1 s. From 922 to 4,077 got `UNKNOWN`. a95a575 fails none.
- **Cause:** after the fix of long-tail-hides-closed-connection.md, the election was a stall, so the connection counted as closed. A new leader counts every earlier write as overtaken.
- **Fix:** a member records when its log last received an entry of an earlier term, and a confirmation states when the client can have timed out. If the first precedes the second, no earlier leader has ordered a later write of that client, and the new one withdraws only what it has seen overtaken. The script now fails 0 of 120,000.
- **Test:** `TestBacklogSurvivesFailoverUnlessClosed` in `internal/write`, and `TestAppendTimeCoversEveryEarlierTerm` in `internal/store/consensus`.
- **Cost:** one clock reading for each append. The first fix caused leader-change-forgets-cut-off-pipeline.md.
- **Since replaced:** the probe of long-tail-hides-closed-connection-remainder.md has replaced the stall detector, with its costs. The script still passes.
