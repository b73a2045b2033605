# A commit just after `declare-lost` invalidates a session whose floor was kept (open)

- **Found by:** an independent test (model-labelled). 1233ed92 introduced it.
- **Promise:** only a session that has seen a lost commit is refused.
- **Trigger:** a session commits before its cache lists the epoch's gap, and the wait ends first. One silent node, even an unrelated cache, delayed the gap by 3.6 to 5.5 s, beyond the timeout of 3 s. Without a fault it took 0.8 s, which exceeds a short Go context.
- **Result:** every later read of the session is `invalid_floor`. With one source and one paused node, 4 of 6 sessions became invalid in each of 7 runs. With three members and a paused cache, one session did in 1 of 10 runs. Without a fault and with a Go context of 300 ms, 9 of 82 and 20 of 83 committed sessions did, and none of 200 with 10 s. 2a49b363 and the control answer.
- **Cause:** `loadEpochGaps` presumes a loss after its timeout or the end of the caller's context. By the code, `Service.Follow` waits for `fetchFromRandomNode`, which takes up to 3 s for a silent node, and then sleeps up to 1 s.
- **Suggested fix:** a cache that knows of an unlisted epoch sends `SettingsRequests`, whose fetches are concurrent. In Go, the wait could use `context.WithoutCancel`, at the cost of returning after the caller's deadline.
- **Script:** `history/silent-node-invalidates-kept-sessions`. It depends on the cache's random choice, and showed the bug in 2 of 3 runs.
