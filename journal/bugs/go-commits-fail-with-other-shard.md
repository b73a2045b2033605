# While one shard's caches were down, Go commits of every shard failed

- **Found by:** an independent test (model-labelled).
- **How it showed:** 8 of 8 commits of a healthy shard's key failed after 5 s each.
- **Cause:** a run of 64 commits takes the route of its first key, and no retry left that route.
- **Fix:** when all caches of the route are silent, a commit goes to any other, those of its region first.
- **Test:** `TestCommitsLeaveShardWhoseCachesAreDown`.
- **Cost:** none measured.
