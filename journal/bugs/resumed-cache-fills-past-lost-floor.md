# A resumed cache meets a lost floor with a fill from the new epoch

- **Found by:** an independent test (model-labelled).
- **Promise:** B3, as in [the case of a view](cache-behind-epoch-meets-lost-floor.md).
- **Trigger:** a cache is paused or cut off during `declare-lost`. Its first read afterwards is a miss, on a path whose budget exceeds the outage.
- **How it showed:** a session had read 2 at index 11. `FGET stock:milk AFTER 11` was then `fresh` with 1, at an as-of of the new epoch. That repeated on 12 of 12 paused caches in three runs, and on 2 of 3 after a partition. The as-of also raises a client's floor, so its session never gets `invalid_floor`.
- **Cause:** the fill arrives before the stream resets, so the cache's lineage and settings have no epoch. `hasOtherHistory` (internal/replication/serving/reader.go) sees no conflict, because the cache's position precedes the replica's lineage. The cache stamps the row with its last watermark.
- **Fix:** a replica or builder refuses a fill whose `Lineage` ends before its own epoch. Checking the fill's floor is not enough, because several reads share a fill.
- **Test:** `TestCacheBeforeAnEpochGetsNoFillFromIt`. The script passed, and was deleted.
- **Cost:** a cache's misses escalate or are refused until its stream has reset into the epoch.
