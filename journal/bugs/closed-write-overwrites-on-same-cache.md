# A closed connection's `SET` overwrote a newer one on the same cache

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** a cache was paused for 0.4 s. A client gave up on one connection and wrote a newer value on another. The cache read them in the reverse order.
- **Cause:** the leader sees one session for all connections of a cache.
- **Fix:** the cache remembers which connection has recently written each key, and refuses a write that another has overtaken if its own has closed.
- **Test:** `TestAbandonedWriteIsNotOrderedBehindAnotherConnection` in `internal/write`.
- **Cost:** one map update for each written key on the cache, and at most 200,000 keys of memory. Above 50,000 distinct keys a second, that covers less than 2 s.
