# After `declare-lost`, a Go client's expired replica gave each new session a lost floor

- **Found by:** an independent test (model-labelled).
- **Promise:** a new session ends `invalid_floor`, and the caches serve what a replica cannot.
- **Trigger:** a client has replicated a prefix at an index that `declare-lost` gives up, and cannot load it again, because the replica nodes lag or are down.
- **How it showed:** the first read of each new session was refused as `invalid_floor` for all 25 s, while the cache answered the key. With healthy nodes that lasts until the load, 2 to 6 s.
- **Cause:** `readReplicas` (replicate.go) raises the session's floors to the replica's as-of before it checks the age. A read that is then left to the caches carries the floor of rows that it has not returned.
- **Fix:** it also checks the age before the floors rise.
- **Cost:** one more reading of the clock for each read of a replica.
- **Test:** `test/knownbugs/testdata/clients/replica-gives-new-sessions-lost-floor/regression`.
