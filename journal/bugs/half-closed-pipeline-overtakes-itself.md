# A half-closed pipeline was refused as overtaken by its own writes

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** of 200 `SET`s over 50 keys from one client that half-closed, 72 got `UNAVAILABLE`. a95a575 refused none.
- **Cause:** a pipeline moves to the bulk lane after 128 writes, and the first fix of stock-retry-overwrites.md took the other lane for another client.
- **Fix:** the leader withdraws a write by itself only if another cache has overtaken it. The cache decides for its own connections.
- **Test:** `TestHalfClosedPipelineDoesNotOvertakeItself` in `internal/write`.
- **Cost:** that of closed-write-overwrites-on-same-cache.md. A client that half-closes is still refused if another connection has changed its key, because a cache cannot tell that from a close.
