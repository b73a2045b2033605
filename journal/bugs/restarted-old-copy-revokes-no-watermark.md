# A member that found a later commit during a restart revoked no watermark

- **Found by:** an independent test (model-labelled), area source recovery.
- **How it shows:** a sole member [serves an old copy](old-copy-before-later-node.md), and restarts together with a head that has a later commit. It waits for `a newer data directory`, but a connected cache answers from the old copy for the rest of its budget.
- **Cause:** only `scheduleRestart` revokes, and only on open subscriptions. A member that enters the wait from its recovery has none.
- **Fix:** the waiting member appends a revocation to the error of each status call, which earlier releases ignore. It does so only while it awaits `declare-lost`, and knows of a lost commit or a second history.
  With a lost commit alone, a subscriber beyond the members' logs has the later history and gets none. A node that has a watermark from after the member's start ignores it, and any other takes it once for each start.
- **Test:** `TestLaterCommitDuringRecoveryRevokesWatermarks` and `TestUnservedOldCopyRevokesNoLaterWatermark` in `internal/control/node`.
- **Cost:** the member cannot know whether its copy has been served. A node that lags behind an unserved copy therefore loses a valid watermark, and so do its subscribers.
