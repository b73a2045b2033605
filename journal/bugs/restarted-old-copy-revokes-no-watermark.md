# A member that finds a later commit during a restart revokes no watermark (open)

- **Found by:** an independent test (model-labelled), area source recovery.
- **How it shows:** a sole member [serves an old copy](old-copy-before-later-node.md), and restarts together with a head that has a later commit. It waits for `a newer data directory`, but a connected cache answers from the old copy for the rest of its budget.
- **Cause:** only `scheduleRestart` revokes, and only on open subscriptions. A member that enters the wait from its recovery has none.
- **Fix:** none has been tried. The waiting member would have to send a revocation to each subscriber that reconnects.
- **Test:** the expected failure in `test/knownbugs`.
