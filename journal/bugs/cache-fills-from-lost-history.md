# A cache filled from a replica of another history

- **Found by:** an independent test (model-labelled) of [later-node-after-source-has-passed-it](later-node-after-source-has-passed-it.md).
- **How it showed:** a head with a lost history returned while the source was down, and 20 of 20 prices read fresh without a write that was over a budget old.
- **Cause:** lineages were compared only on streams, and a fill was checked by its index against the cache's window.
- **Fix:** each fill carries the cache's lineage over its window. A replica or builder refuses if its own contradicts that. One that is below the window needs no check, because its answer then has only its own age.
- **Test:** `TestCacheDoesNotFillFromLostHistory` in `internal/control/node`, and `TestDivergesFrom` in `internal/protocol/freshness`.
- **Cost:** about 20 bytes for each call, and a few small allocations on either side. A replica no longer merges two calls of a cache whose position has changed in between. Not measured.
