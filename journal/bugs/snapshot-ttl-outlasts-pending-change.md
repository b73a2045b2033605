# A read across caches got a TTL that outlasted a pending change

- **Found by:** a model tester.
- **How it showed:** a key of a cache that lacked a tighter budget had a TTL of 60 s, although the change was pending for only 53 s.
- **Cause:** the Go client gave the key the younger age of another cache's key, and kept the first cache's budget.
- **Fix:** the TTL counts from the watermark of the key's own cache. The tightest limits of the snapshot would not do, because its paths can differ.
- **Test:** `TestSnapshotDoesNotExtendTheTTLOfALaggingCache` in the module's root.
- **Cost:** in a read across caches, `Age + TTL` can be below the budget, and a fresh key of a lagging cache can have a TTL of 0.
