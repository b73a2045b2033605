# A Go watch kept its backoff after a cache had returned

- **Found by:** seed 5094 of the simulation, in which a watch was stale 3 s after the last node was ready. A schedule depends on the build and its path. At 0b431a41 in another directory that seed passes, as it does after the fix, so its cause is inferred.
- **Cause:** the delays between attempts, and between attempts to leave a stale cache, double to 2 s. Only an update reset them.
- **Fix:** when a silent cache answers again, each watch of the client ends its wait and starts both delays again.
- **Test:** `TestWatchEndsItsBackoffWhenTheCacheReturns`.
- **Cost:** the watches of a client reload at the same time, within its limit of 2 MiB for each connection.
