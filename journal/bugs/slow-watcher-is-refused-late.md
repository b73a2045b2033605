# A slow watcher that was cut off got its refusal late (narrowed)

- **Found by:** a review of the watch's lease (model-labelled).
- **Cause:** after a loop body of over 2.5 s, each client waited up to 3.5 s for a watermark that renews the lease. Go's refusal also named the lease as `budget=`.
- **Fix:** Python and TypeScript read their stream meanwhile, so they now wait only if the event loop was blocked for 2 s. Go's refusal says that no watermark came within the TTL.
- **Test:** "a busy caller with a running loop is refused at once" in both clients, and `TestExpiredLeaseIsNotCalledTheBudget`.
- **Cost:** one timer a second for each watch.
- **What remains:** Go sends no poll during a loop body, so it learns only from the next poll's timeout that it is cut off. Ending the wait at the first failed poll was rejected on paper: a cache ends an idle watch after 30 s, so that poll also fails on a healthy cluster. The script `clients/slow-go-watcher-is-refused-late` shows it.
