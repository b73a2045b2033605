# A cache moved to an upstream whose clocks had been frozen

- **Found by:** an independent test (model-labelled), area history.
- **How it showed:** a cache with an exact clock answered fresh past its budget in 2 of 3 rounds. After a first fix, it still did after a restart.
- **Cause:** a new subscription had no earlier reading of the upstream's clock, and accepted the age of an unknown watermark. Merged updates with watermarks A, B, A from two upstreams had the same gap.
- **Fix:** a watermark from before the first reading of an upstream's clock lowers a known age only as far as a second node agrees, and a fill is never younger than the stream. A cache keeps its age in the volatile directory, so that also holds after a restart; after a reboot it refuses until it has heard from the source. Saving readings of the upstreams' clocks was built and dropped: a cache follows a member or a gateway, and has usually never read the replica's clock.
- **What remains:** two upstreams that were frozen and cut off together, and agree. In execution A, the cache is cut off for 10 s and its two replicas for the last 5 s of that. In B, all three are cut off for 10 s, and the replicas' clocks stand still for 5 s. The cache has never read their clocks, and gets the same reports in both, but for random IDs and uptimes that it cannot check. In A it must use them, or each change of upstream during an outage would add to the ages. The same holds for one such upstream and a node that has never had an age, and for a freeze that began before the cache's own stream stopped.
- **Test:** `TestNewUpstreamCannotLowerAgeWithoutNewWatermark` and `TestRestartedCacheDetectsAFreezeOfItsUpstream`.
- **Cost:** a node that moves to an upstream whose clock it has never read, or a cache that restarts, keeps its own age until that has a new watermark or a second node agrees. During a source outage it can be older than its siblings. A cache writes a file in `/dev/shm` five times a second.
