# A session's watch continued on a restored cluster

- **Found by:** a model tester, with the Python and TypeScript clients.
- **How it showed:** a session committed `delivered`, and its watch showed that. After the restore of an earlier backup at the same addresses, the watch yielded `placed` as fresh.
- **Cause:** a watch compared the cluster ID once, and then reconnected with only `after`, which every restored index exceeds.
- **Fix:** the cache [refuses a lost floor](restore-meets-floor-of-lost-commit.md), which also covers `EventSource`. The reply has a hash of the cluster ID, and both clients end a watch with `ForeignSessionError` if it differs. That covers a new cluster without a backup too.
  The hash hides the ID from browsers, because the default key of cookies follows from it. The Go client needs no change: its handshake has the cluster ID.
- **Test:** `test_cache_of_another_cluster_ends_the_watch` in Python, "a cache of another cluster ends the watch" in TypeScript, and the script `field/watch-goes-backwards-after-restore`.
- **Cost:** one header. A cache of 681ca51c sends none, and is accepted.
