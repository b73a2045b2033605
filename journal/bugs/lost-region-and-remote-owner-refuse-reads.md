# A Go client whose region was down refused the slots of one stopped remote cache

- **Found by:** an independent test (model-labelled).
- **How it showed:** with its own region and one of three caches of the other down, the client refused that cache's slots.
- **Cause:** a route had only the owner in each other region.
- **Fix:** the rest of those owners' groups are the route's `BackupPeers`. Reads and watches use them once all other peers are silent.
- **Test:** `TestLostRegionAndRemoteOwnerCostNoRead`.
- **Cost:** a client whose whole shard is unreachable dials all of its caches.
