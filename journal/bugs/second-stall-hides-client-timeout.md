# A closed pipeline of a paused cache overwrote a newer write if the leader stalled just before the cache resumed

- **Found by:** an independent test (model-labelled), area the fixes of late writes. It was a regression from the fix of leader-change-forgets-cut-off-pipeline.md.
- **How it showed:** a client of a paused cache timed out behind 1 MB and rewrote its key elsewhere. The leader was paused 50 ms before the cache resumed. The old value won in 8 of 8 rounds.
- **Cause:** the cache kept only its last stall, the election. It told the new leader of a timeout in that one, which followed every write of the old leader.
- **Fix:** the cache keeps its last 12 stalls, and states the timeout in the first one that the client has waited through. The script now loses 0 of 4.
- **Test:** `TestBacklogSurvivesFailoverUnlessClosed` in `internal/write`.
- **Cost:** after two such stalls, a new leader also drops the writes of an open connection with a backlog.
- **Since replaced:** the probe of long-tail-hides-closed-connection-remainder.md has replaced the stall detector, with its costs. The script still passes.
