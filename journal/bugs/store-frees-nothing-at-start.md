# A store that was killed on a full disk could not open

- **Found by:** a model's reading of the code.
- **How it showed:** in a test, `Open` failed with `ENOSPC` beside log files that no replay needed.
- **Cause:** only a running store removed the flushed part of its change log on a full disk. A kill skipped that, and 681ca51c lacks it.
- **Fix:** an `Open` that fails for a full disk makes the MANIFEST durable, reads the flushed position from a read-only Pebble, removes the log files before it, and tries once more.
- **Result:** a copy of a running store opened on a tmpfs without a free byte, with all its rows, after 6 of its log files were removed.
- **Test:** `TestOpenOnFullDiskReleasesFlushedLog`.
- **Cost:** a subscriber that is behind the tables then needs another upstream or a snapshot.
