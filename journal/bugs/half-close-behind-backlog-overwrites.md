# A half-closed pipeline with a backlog overwrote a newer write (narrowed)

- **Found by:** an independent test (model-labelled), area histories. It is a regression from long-tail-hides-closed-connection-remainder.md.
- **How it showed:** during its cache's pause of 0.5 s, a client sent a `SET` and 1 MB more, called `shutdown(SHUT_WR)`, and wrote the key elsewhere. The old value won in 5 of 5 rounds.
  It did too if the link to the source was delayed by 600 ms for that time.
- **Cause:** the FIN waits behind the backlog, and a half-closed socket accepts a probe like an open one.
- **Fix:** for a write from before a long pause of the cache, or a stall of its link, only the end of the backlog shows an open client. Both scripts then lost 0 of 5 rounds.
  A stall is a ping without any frame for a round trip plus 250 ms, so an idle link or a queue is none. One that ends in a failover does not count, or failover-drops-live-pipeline-writes.md would return.
- **Test:** `TestProbeAfterLongPauseNeedsEndOfBacklog` in `internal/transport/delivery`. `TestStalledWriteBeforeBacklogCountsAsAbandoned`, `TestLateWriteOfStalledPipelineIsWithdrawn` and
  `TestLongPipelineSurvivesStallThatEndsInFailover` in `internal/write`.
- **Cost:** after such a pause or stall, an open pipeline that exceeds the socket gets `UNAVAILABLE` for its overtaken writes from before it. Six pipelines of 40,000 `SET`s on three caches, with one cache's link delayed by
  600 ms for 0.5 s: over 5,000 shared keys, 0, 19,078 and 26,875 writes were refused, against none before. With distinct keys, or without the fault, none was.
- **What remains:** half-close-behind-backlog-overwrites-remainder.md.
