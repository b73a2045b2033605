# One failed row made `Replicate` wait until its context ended

- **Found by:** a model tester.
- **How it showed:** only `context deadline exceeded`, after 20 s.
- **Cause:** only an answered watermark ended the wait.
- **Fix:** a failed row ends it too. The watch goes on, and loads the prefixes after the repair. Until then the caches answer, and refuse only that row.
- **Rejected:** an error, with which one row would keep an application from starting, although the same failure after the load is harmless.
- **Test:** `TestFailedRowsAndTheirMarkers`.
- **Cost:** the other prefixes of that path and shard are not replicated meanwhile either.
