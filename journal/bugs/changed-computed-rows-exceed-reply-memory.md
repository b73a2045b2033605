# One transaction made each watcher of a computed view hold all changed rows

- **Found by:** a model tester.
- **How it showed:** 30 watchers of 10,000 rows of 6 KB grew a cache to 3 GB at one transaction of 200 KB.
- **Cause:** the queue counted the small inputs, and the watch then read all their rows into one update.
- **Fix:** changed rows are read as a load is, 256 KiB for each update and under the same rate. The same cache peaks at 298 MiB.
- **Test:** `TestUpdatesOfLargeRowsAreBounded` in `internal/role/cache`.
- **Cost:** such changes share the 32 MiB/s a core of the large loads.
