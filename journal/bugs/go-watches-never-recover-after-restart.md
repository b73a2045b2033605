# After a cache's restart, a Go client's watches reset their connection again and again

- **Found by:** an independent test (model-labelled).
- **How it showed:** of 8,000 watches of a row of 100 KB, on a link of 1 Gbit/s, over 5,000 were stale at every instant 32 to 42 s after the restart.
- **Cause:** all loaded at once. Their rows outlasted the polls' timeout, and closed the connection at 64 MiB, which ended the loaded watches too.
- **Fix:** watches that have lost their state share 2 MiB of expected replies on each connection. A watch expects the size of its largest earlier reply, and one that waits keeps its cache.
- **Test:** `TestLargeWatchesRecoverAfterRestartOfTheirCache`.
- **Cost:** reloads on one connection take at most 2 MiB in each round trip.
