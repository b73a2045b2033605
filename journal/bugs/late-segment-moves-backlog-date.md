# A late segment of a closed socket moved the date of its backlog past a newer write

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** a cache was partitioned for 550 ms, and stopped reading a stream of `SET`s. The client closed and rewrote its keys elsewhere. The writes that the cache read next won in 6 of 43 rounds.
- **Cause:** the closed socket probed the window with one more segment, whose timestamp the kernel gave to the unread input. The cache dated a backlog by its longest wait, not by its earliest segment.
- **Fix:** a backlog keeps its earliest date until the client has stayed open after output. After 100 ms in which the reader was busy, a backlog is dated by when its socket was last seen empty. The script now loses 0 of 40.
- **Test:** `TestShortWaitsOfBacklogAddUp` and `TestLateSegmentHidesNoWaitForBusyReader` in `internal/transport/delivery`.
- **Cost:** a clock reading for each wait for input, and a `poll` for a read of a backlog that follows output.
