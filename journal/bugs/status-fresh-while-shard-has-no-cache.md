# `status` called paths fresh while a shard had no cache

- **Found by:** an independent test (model-labelled).
- **How it showed:** every path was `fresh` while 10 of 20 keys were refused.
- **Cause:** `predictState` looked for gaps among builders and replicas, but not among caches.
- **Fix:** a gap among the answering caches of all regions predicts `refused`.
- **Test:** `TestShardWithoutACacheIsRefused`.
- **Cost:** none.
