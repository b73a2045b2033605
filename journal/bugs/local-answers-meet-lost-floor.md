# A Go client's local answers met a floor that a restore had lost

- **Found by:** an independent test (model-labelled).
- **How it showed:** with `LocalCacheBytes` or `Replicate`, a session that got a lost commit's index through `RaiseFloor` read the backup's older row.
- **Cause:** only caches knew the gaps.
- **Fix:** the description has the end of the last gap, and a read with a lower floor goes to a cache. During a restore every floor does, because the description can be 2 s old.
- **Test:** `TestRestoreRefusesOnlyLostFloors`.
- **Cost:** one read at a cache for a session with a valid floor from before the restore.
