# A cache moved to an upstream whose clocks had been frozen

- **Found by:** an independent test (model-labelled), area history.
- **How it showed:** a cache with an exact clock answered fresh past its budget in 2 of 3 rounds. After a first fix, it still did after a restart.
- **Cause:** a new subscription had no earlier reading of the upstream's clock, and accepted the age of an unknown watermark. Merged updates with watermarks A, B, A from two upstreams had the same gap.
- **Fix:** a watermark from before the first reading of an upstream's clock lowers a known age only as far as a second node agrees, and a fill is never younger than the stream. A cache keeps its age in the volatile directory, so that also holds after a restart; after a reboot it refuses until it has heard from the source. Saving readings of the upstreams' clocks was built and dropped: a cache follows a member or a gateway, and has usually never read the replica's clock.
- **Second fix:** two upstreams that were frozen together agreed, and a node without an age accepted one. Each watermark now carries its issuer's wall time. The node's last watermark, which every role saves for each dataset,
  converts that to a limit of the moment. Only a node that has had no watermark uses its own wall clock. Rejected on paper: the issuer's incarnation and elapsed time. Each member issues watermarks, so a new upstream often has
  those of an issuer that the node has never seen, and a new node has seen none.
- **What remains:** a freeze is missed by as much as the wall clocks are off. In execution A, a cache is down for 6 s, and its two replicas are cut off for the last 2.5 s of that. In B, the source's wall clock steps forward by 2.5 s
  when the cache stops, the replicas are cut off for the last 5 s, and their clocks stand still for 2.5 s. The cache has never read their clocks, and gets the same ages and wall times in both, but for random IDs and uptimes that it cannot check.
  In A it must use them, or each restart before an outage would add its downtime to the ages. The same holds for one such upstream of a stream without an age, and for a new node whose own wall clock is behind.
- **Tried and not adopted:** no watermark from before the first reading lowers the age below that of the node's own last one. The script of the remainder then passes, but execution A is refused: a cache that was down for 20 s,
  and restarted in a source outage of 4 s, reported 24.2 s in place of 4.1 s. It also brings back [the reconnected cache's old age](reconnected-cache-keeps-old-age.md), and fails `TestUnknownUpstreamLowersAgeWithASecondReport`.
  A new node has no own watermark, so it keeps the bug. To give that node no age fails `TestRestartDuringSourceOutage` of replicas and gateways, and `TestAgeGrowsWhileSourceIsDown`.
- **Third fix:** [unverified ages](../unverified-ages.md) replace the second node, and leave that remainder only to degraded labels.
- **Test:** `TestNewUpstreamCannotLowerAgeWithoutNewWatermark`, `TestRestartedCacheDetectsAFreezeOfItsUpstream` and `TestFrozenUpstreamsGiveNoVerifiedAge`.
- **Cost of the first two fixes:** a node that moves to an upstream whose clock it has never read, or a cache that restarts, keeps its own age until that has a new watermark or a second node agrees. During a source outage it can be older than its siblings.
  Until such a watermark, a new node whose wall clock is ahead adds that offset to its ages: 300 ms for 300 ms. So does a restarted node whose upstream lacks its last position and follows a member whose wall clock is behind.
  A stream's frame has 9 more bytes. Each node but a source member writes a file in `/dev/shm` five times a second.
