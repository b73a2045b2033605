# After `declare-lost`, a Go client's local cache gave new sessions a lost row and its floor

- **Found by:** an independent test (model-labelled).
- **Promise:** C4 and I10, and that a new session ends `invalid_floor`.
- **Trigger:** a client with `LocalCacheBytes` has read a row at an index that `declare-lost` then gives up.
- **How it showed:** 5 of 5 new sessions, up to 15 s after the recovery, read the lost value as fresh. The next read of each was refused as `invalid_floor`. That lasts for the path's budget, which is 10 minutes for recommendations. Without the local cache none did.
- **Cause:** `LocalCache.AnswerItem` (internal/client/local_cache.go) compared the session's floor with `MinLocalFloor`, but not the entry's own as-of.
- **Fix:** no entry whose as-of is below `MinLocalFloor` is used. A lost row is still served until the next refresh of the routes.
- **Test:** `TestLocalEntryFromBeforeAnEpochServesNoNewSession`. The script passed, and was deleted.
