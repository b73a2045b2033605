# A busy watch of a table and a lagging view never got a state

- **Found by:** a model tester.
- **How it showed:** with a builder 1 s behind a budget of 10 s and 2,000 updates a second, an open watch stayed refused with `floor_not_reached`.
- **Cause:** each merge of its queue removed every state below the newest change, before the view had reached the previous one.
- **Fix:** a merge keeps the state at the slowest feed and at aligned indexes above it. See [the design](../watch-progress-and-memory.md).
- **Test:** `TestQueueFollowsLaggingFeed` in `internal/stream/fanout`, and `TestWatchStaysFreshBesideLaggingView` in `internal/role/cache`.
- **Cost:** such a watch is older than its slowest feed by up to a quarter of the lag, or twice the lag if its queue is near its limit.
