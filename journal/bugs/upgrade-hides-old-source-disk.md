# At the upgrade, a source on an old disk was not stopped

- **Found by:** an independent test (model-labelled) of [the replacement of earlier stores](upgrade-keeps-rows-of-full-disk.md), which caused it.
- **How it showed:** a sole member started the upgrade on an old copy of its directory. It served old prices as fresh, and the head deleted the last copy of 100 acknowledged writes.
- **Cause:** the head set its store aside, and so showed the source no position. Any snapshot then deleted that store.
- **Fix:** a replica shows the earlier store's position until its new store has reached that, and keeps the store as long. The source waits for `a newer data directory`, as it does without an upgrade.
- **Test:** `TestReplacesStoreOfEarlierRelease` in `internal/role/replica`.
- **Cost:** until then, each start opens the earlier store once.
