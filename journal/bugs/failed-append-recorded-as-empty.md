# A transaction that a full disk rejected was recorded as empty

- **Found by:** an independent test (model-labelled), area disks.
- **How it showed:** a replica resumed after ENOSPC without one transaction, and its caches served the old value as fresh. A source member shifted its commit indexes.
- **Cause:** `changeLog.append` advanced the position before it wrote. A sync that was already running then took the range for segments without changes, and wrote a valid empty record.
- **Fix:** the log keeps its first write error, and writes no record after it.
- **Test:** `TestFailedAppendIsNotRecorded` in `internal/store/storage`.
- **Cost:** none. A store that already has such a record cannot be told from a sound one, so [every replica replaces its store](upgrade-keeps-rows-of-full-disk.md) at the upgrade.
