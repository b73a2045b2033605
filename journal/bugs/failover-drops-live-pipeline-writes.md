# A failover failed thousands of writes of a live pipeline

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** the only client sent 40,000 `SET`s to distinct keys while the leader was paused for 1 s. From 922 to 4,077 got `UNKNOWN`. a95a575 fails none.
- **Cause:** after the fix of long-tail-hides-closed-connection.md, the election was a stall, so the connection counted as closed. A new leader counts every earlier write as overtaken.
- **Fix:** if the cache has seen no close and has kept running, the new leader withdraws only what it has seen overtaken. The previous leader failed before the client can have timed out, so it acknowledged no later write of that client. The script now fails 0 of 120,000.
- **Test:** `TestBacklogSurvivesFailoverUnlessItsCacheWasPaused` in `internal/replication/forwarding`.
- **Cost:** that argument fails if the cache was cut off from a working leader, which then fails too within 2 s. A hidden close can then still lose a write, as before the first fix. This follows from the code, and was not run.
  Letting every member record the keys that it applies would close it, and was not tried.
