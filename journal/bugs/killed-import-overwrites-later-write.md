# A transaction of a killed import overwrote later writes

- **Found by:** an independent test (model-labelled), area operator.
- **How it showed:** an import was killed while a cache was paused for 6 s. The cache then committed its transaction, and 10 of 50 later acknowledged writes were lost.
- **Cause:** a large attempt of the Go client lives longer than 2 s, and a killed process does not wait for its expiry. The cache started the 2 s of the ordering deadline when it read the commit.
- **Fix:** a cache refuses a Go commit whose connection has closed, and subtracts the commit's wait in the socket from its deadline.
- **Test:** `TestPausedCacheDropsUnexpiredGoCommit` in `internal/role/source`.
- **Cost:** one `poll` system call for each Go commit, not measured.
- **Remainder:** killed-client-sends-buffered-commit.md.
