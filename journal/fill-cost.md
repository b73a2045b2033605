# What a miss costs

## Which reads miss
These figures are of e6f21947. One cache of the fleet's shape has 3,300 requests/s of 20 stores, and memory for a quarter of them. Prices, stock and orders are complete.

| reads | share of requests | keys that miss | calls a second |
| --- | --- | --- | --- |
| Recommendations | 10% | 47% | 280 |
| Aggregate views, of one key each | 2% | 90% | 60 |

That is 5% of the keys. With a quarter less memory, five partitions of orders no longer fit, and the calls rise from 345 to 490 a second.
On real machines 16% of the keys missed. By inference, clients had diverted the reads of slow caches to others, which had no memory for those partitions.
Stopping two of ten caches for half of the time raised the misses from 5% to 9% here. The policy then filled the memory with partitions, and dropped few.

## The limit
A call is two packets and two wakeups, which take about 110 µs at the [unit costs](wakeups.md). It took about 190.

| percent of the role, at e6f21947 | cache | replica |
| --- | --- | --- |
| Sending and receiving the call | 4.8 | 20 |
| Sleeping and waking, for any cause | 17 | 29 |
| The separate reply to the client | 3.5 | |
| All other work for fills | 6.4 | 21 |

No function of the last row has 2% of its role. Only fewer calls can therefore save much. The checks of lineage, which bug fixes added, are 2.4% of a replica and 0.2% of a cache.
Bare acknowledgements are under 1% of a replica's fill packets on loopback, and were a seventh of them on real machines.

## Changes
| change | method | before | after |
| --- | --- | --- | --- |
| A replica scales Pebble's size of a partition by a sample of 64 KiB. A scan counts to the end of a small partition, and restores the threads only for a large one. | The mix with 400,000 keys, seconds 2 to 10, one run each: transfers' share of the replicas | 10.3% | 3.5% |
| | Requests of one cache for partitions that were too large | 117, 134 | 80, 80 |
| A candidate that makes room for others leaves its size in its miss counter. It had been requested again at each return. | `TestPolicyRetainsTheSizesOfRemovedCandidates`: requests in 200,000 reads | 557 | 54 to 65 |
| | Ten caches, one of them stopped at any time, one run each: such requests in 25 s | 133 | 46 |
| A call waits up to three round trips for the one in flight, between 1 and 5 ms. It had waited 1 ms. | Slow network: context switches a second, of the cache | 1,745 | 1,565 |
| | Of the replica | 607 | 504 |
| | Millicores of the cache, and of the replica | 210, 46 | 209, 43 |
| | The median of recommendations, ms | 6.2 | about 7.3 |
| A call of up to 64 keys is completed on the goroutine that received it, also while others are in flight. | Slow network: millicores of the cache | 211 | 204 |
| A read releases the memory of two replies. It had left all but the last to the collector. | Slow network, side by side: the cache's garbage, MB/s | 2.1 | 0.9 |

The *slow network* delays replies by 1.5 to 5.5 ms, as the real machines did, and 11% of the keys miss. Cache and replica have a core each. One process changed its mode every 0.7 s,
and the figures are medians of 24 turns. The members, which neither change affects, differed by +3% in the turns of the wait and by -2% in those of the completion, so only the counts are beyond the noise.
The wait is a trade of latency for packets and wakeups. It changes nothing below a round trip of a third of a millisecond.

The estimate of a partition is too high if its later rows are deleted and not yet compacted. The cache then loads it only once it would pay at that size.
Most of the remaining 80 requests are the first for each partition, from which the cache learns its size.

## What failed
- **Holding the only thread between two rounds of the event loop,** so that fills, streams and timers share its wakeups. The caches' switches fell by a fifth, and their time
  by 3 and 7%, but that of the members fell as much in the same turns. The median of recommendations rose from 1.4 to 2.4 ms.
- **One request a second for less than the table's smallest known partition.** It only spread the requests over time: 1,091 in 30 s against 1,617, and 359 in the second half against 99.
  A growing interval would keep the small partitions of a table with large ones from being found.
- **One search for the dataset of adjacent keys, and a lineage decoded on the stack.** Side by side, the search took 3.2% of a replica against 3.3%, and the lineage 1.6% against 1.8%.
  Their time is in the first cache misses after a wakeup.

Rejected by arithmetic:
- **Complete partitions of recommendations in place of their entries.** The spare memory would hold 9% of them. As entries it saves 14% of their calls.
- **Complete partitions of views for keys.** They would take more than the spare memory, to save the 60 calls that it saves now.
- **One replica for all caches of a shard.** At 3,300 calls a second, a sixth of them would share a wakeup.

## What stands in the way
Nearly every read of recommendations needs a call, and at 330 a second two seldom meet within a millisecond. Further gains cost latency or memory.
