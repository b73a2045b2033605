# A slow watcher that was cut off got its refusal late (narrowed)

- **Found by:** a review of the watch's lease (model-labelled).
- **Cause:** after a loop body of over 2.5 s, each client waited up to 3.5 s for a watermark that renews the lease. Go's refusal also named the lease as `budget=`.
- **Fix:** Python and TypeScript read their stream meanwhile, so they now wait only if the event loop was blocked for 2 s. Go's refusal says that no watermark came within the TTL.
- **Test:** "a busy caller with a running loop is refused at once" in both clients, and `TestExpiredLeaseIsNotCalledTheBudget`.
- **Cost:** one timer a second for each watch.
- **Second fix, for Go:** it sends no poll during a loop body, so it learned only from the next poll's timeout that it was cut off. From 2.5 s into a body it now refreshes its routes each second, once for all watches of the client.
  The wait ends 5 s after the last answer. `TestSlowWatcherIsRefusedOnlyWithoutACache` no longer allows any wait without a cache.
- **Rejected on paper:** ending the wait at the first failed poll. A cache ends an idle watch after 30 s, so that poll also fails on a healthy cluster.
- **What remains:** a blocked event loop can send no probe. The script `clients/blocked-watcher-is-refused-late` shows it.
