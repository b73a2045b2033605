# A cold region on saturated replicas

**Problem.** After a region's caches had restarted with empty disks, their replicas could stay saturated for over 12 s ([warm-starts](warm-starts.md)). The target is fresh reads within 10 s.

## Causes that were removed

| cause | change | test |
| --- | --- | --- |
| A saturated replica started each fill just before its timeout. | After a wait of 100 ms it serves the newest first. | `TestStoreBeyondItsCapacityAnswersBeforeTimeouts` |
| A partition load failed at once while fills avoided every replica, and after 2 s in a replica's queue. | It uses those replicas, and waits up to 30 s while the replica answers pings. | `TestTransferWaitsForBusyReplicaThatFillsAvoid` |
| A cache took its cold sibling's first misses for the region's hot keys, and asked no other region. | A cache lists nothing before its first warm-up. | `TestCacheWarmsUpFromAnotherRegionBesideColdSibling` |

## Measurements

Two caches of 100 MB were wiped under 20,000 reads a second of 3 M keys. Their only replica had one core for 15% of the time, which serves warm caches at 100%. The machine's load average was
50 to 140 on 32 cores, and the order was not randomized, so the runs show causes and no ranking. Every variant refused many reads for the first 5 to 6 s, while the partitions arrived.

| variant | runs | fresh in the worst second from 10 s to about 25 s |
| --- | --- | --- |
| 681ca51c | 3 | 90%, 72%, 74% |
| The warm-up's queue released at once at its end | 1 | 74%, and about 80% throughout |
| That, and the newest fill first | 1 | 88% |
| That, and no timeout in the replica's queue of transfers | 1 | 52%, with 86 failed loads |
| That, and loads from replicas that fills avoid | 2 | 100%, 100% |
| That, and the policy's loads during the warm-up, 32 at a time | 1 | 97% |
| The queue drains for up to 4 s instead | 2 | 49%, 12% |
| The queue drains for up to 30 s beside the policy's loads | 3 | 73%, 88%, 92% |

Releasing the queue at once was best here, but on a replica with 5% of its time it [refused reads](bugs/cold-cache-livelocks-in-warm-up.md) that 681ca51c served. So the queue drains until it is empty, as in
681ca51c, but at most until the warm-up's timeout.

**The target is not shown** for a replica this close to its capacity. With two regions, 2 M keys and 16,000 reads a second, a region whose caches, replica and builder were all wiped was 100% fresh from 6 s on
with the queue released at once, and throughout with 681ca51c (one run each).
