# The lease refused a slow watcher on a healthy cluster

- **Found by:** a model tester, as a regression of [the lease](../limits-lease.md).
- **How it showed:** under a budget of 10 min, a Go watch yielded `ErrStale` or a degraded state after each loop body of 6 s.
- **Cause:** it polls only while its caller waits, so the lease had expired before the next poll was sent. A body that blocks the event loop had the same effect in asyncio and TypeScript. `Replicate` gets no such lease.
- **Fix:** after a fresh state with a budget of 5 s or more and a body of over 2.5 s, a client reports no expiry for as long as the body took, and at most 3.5 s (in Go, 1 s plus `ReadTimeout`). No label changes, so nothing is fresh under an old budget.
- **First attempt:** the wait followed a body of any duration. By reading, it could delay the report of a real budget's end beyond the 250 ms that the workload checker allows.
- **Rejected on paper:** polling while the caller is busy. It helps no blocked event loop, and Go yields no update that has waited for over 100 ms.
- **Test:** `TestSlowWatcherIsRefusedOnlyWithoutACache`, and "blocked event loop causes no refusal" in Python and TypeScript.
- **Cost:** a slow watcher that is cut off gets its refusal later by that wait. The clients of 681ca51c still get a refusal or a degraded state before the next fresh one.
