# A Go client's local answers met a floor that a restore had lost

- **Found by:** an independent test (model-labelled).
- **How it showed:** with `LocalCacheBytes` or `Replicate`, a session that got a lost commit's index through `RaiseFloor` read the backup's older row.
- **Cause:** only caches knew the gaps.
- **Fix:** the description has the end of the last gap, and a read with a lower floor goes to a cache. During a restore every floor does, because the description can be 2 s old.
- **Test:** `TestRestoreRefusesOnlyLostFloors`.
- **Cost:** one read at a cache for a session with a valid floor from before the restore.

## After `declare-lost`

- **Found by:** the author of [the epochs' gaps](declare-lost-meets-lost-floor.md), as a remainder.
- **How it showed:** the rows of a new epoch reached a local cache or a replica before the description did, and met a lost floor. An idle client's description is up to 20 s old.
- **First fix:** a replica refreshed the routes when its as-of jumped. That missed a new replica, the local cache, and a describing cache whose settings lacked the gap. It is deleted.
- **Fix:** each reply to a refresh says below which index the description lists every epoch: the start of an unlisted one, or else the cache's position plus the least jump of an epoch.
  Rows from that index on meet only a floor that is less than such a jump behind them.
- **Rejected on paper:** that index in the description, whose tag would change with the commits. The jump alone as the rule, which sends each session to a cache after a million commits.
- **Tests:** `TestNewReplicaMeetsNoLostFloor`, `TestLocalEntryOfAnUndescribedEpochMeetsNoEarlierFloor` and `TestEpochLimitPrecedesAnUnlistedEpoch`.
- **Cost:** an optional field of up to 10 bytes in that reply. If both the session and the description are a million commits old, one read goes to a cache.
