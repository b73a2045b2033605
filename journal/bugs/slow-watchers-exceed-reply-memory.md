# Slow watchers held a cache's memory without a limit

- **Found by:** a model tester.
- **How it showed:** 60 watchers of 40 keys of 1 MiB that did not read grew a cache to 2,601 MiB.
- **Cause:** a read took 64 keys whatever their size, and its reservation ended while the watch kept the values.
- **Fix:** a read of several keys has at most 256 KiB, and rows stay charged until the watcher asks for the next update. See [the design](../watch-progress-and-memory.md).
- **Test:** `TestUnsentRowsOfWatchesAreCharged` in `internal/role/cache`.
- **Cost:** a read that exceeds 256 KiB is repeated with fewer keys. While slow watchers fill the budget, other watches that read over 16 KiB are `overloaded`.
