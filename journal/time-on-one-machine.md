# Where the time goes on one machine

## Against the limit
These are medians of three runs of b276ba67 on 32 quiet EPYC cores, in µs of CPU time for each request.

| role | the fleet shape | its limit | the mix | its limit |
| --- | --- | --- | --- | --- |
| Caches with clients | 43 | 28 | 19 | 6 |
| Their replicas | 4.9 | 3 | 8.1 | 4 |
| Members | 8.8 | 2.3 | 6.7 | 1 |
| Gateways | 3.9 | 1.5 | | |
| Builders | 2.7 | 1 | 6.3 | 1 |
| Idle caches and replicas | 2.3 | 0.4 | | |
| All | 66 | 36 | 40 | 12 |
| What the target allows | 55 | | 23 | |

The limits are estimates for this design, from measured parts: 40 µs a wakeup and 15 µs a packet ([wakeups](wakeups.md)), and 0.3 µs a key ([hit-path](hit-path.md)).

- **The fleet shape.** A cache needs 25 µs as a C echo server with TLS and lookups does ([short-read-path](short-read-path.md)), and a packet and a wakeup for about 1,100 fills
  a second. The replica needs the same for those. A member needs 15 millicores. The others need 30 wakeups a second, and on the path of commits 250.
- **The mix.** A request has ten keys, and about 3,000 fills a second need a wakeup and a packet on both sides. Each write is taken to cost 1 µs on every node that applies it.

## Single requests
Each cell is the median second of the median run, in ms from the scheduled time.

| | the fleet shape, p50 | p99 | the mix, p50 | p99 |
| --- | --- | --- | --- | --- |
| The generator's lateness | 0.09 | 0.97 | 0.10 | 2.3 |
| Prices, which hit | 0.80 | 2.2 | 2.1 | 5.7 |
| Recommendations, of which nine in ten wait for a fill | 1.03 | 2.9 | 2.3 | 6.9 |
| Commits | 44 | 56 | 80 | 122 |

Requests were not traced singly, so the causes are differences of these rows. The slowest hits lose about 1 ms before the generator sends them, and up to
0.5 ms and a round in [coalescing](wakeup-coalescing.md). A fill adds 0.2 ms to the median and 0.7 to 1.2 ms to the p99. In the mix the client also
[holds](adaptive-batching.md) its requests. Commits wait for the round trips between regions.

## Method of the profiles
They are from before the change below. `perf record -F 1999 -g` sampled every node for 10 s, on four cores of a busy Intel machine. Four cores cannot run either shape
whole, so each column is from a cluster that loads one role as its shape does. A sample belongs to its system call, or else to a component in its stack.
A sender's `send` includes the receiver's TCP, because this is loopback.

## The fleet shape
The cache and its replica had 9,000 requests/s from 450 TLS clients. The other columns are from 18 nodes with 300 writes/s.

| percent of the role's time | loaded caches | their replica | members | gateways | builders | idle caches and replicas |
| --- | --- | --- | --- | --- | --- | --- |
| `send` | 25 | 13 | 8 | 17 | 9 | 4 |
| `recvmsg` | 5 | 5 | 3 | 5 | 3 | 5 |
| Polls and timers | 6 | 2 | 2 | 3 | 2 | 3 |
| Sleeping and waking, in the kernel | 12 | 26 | 16 | 15 | 9 | 17 |
| Disk | 0 | 2 | 16 | 0 | 1 | 1 |
| Page faults, interrupts, kernel entry | 2 | 3 | 3 | 3 | 5 | 4 |
| Go's scheduler and collector | 3 | 9 | 8 | 11 | 7 | 16 |
| TLS | 4 | 4 | 1 | 3 | 2 | 2 |
| Frames, admission and replies of reads | 15 | 11 | | | 1 | |
| Lookups and computed rows | 16 | 13 | | | | |
| Fills | 9 | | | | | 1 |
| Commits and Raft | 2 | | 27 | 10 | | 1 |
| Streams and heartbeats | 2 | 8 | 4 | 26 | 30 | 25 |
| Applying changes | 0 | 3 | 7 | | 25 | 7 |
| The simulated delay, checkpoints and the rest | 2 | 2 | 6 | 7 | 6 | 14 |

## The mix
One region had 25,000 requests/s from one client, and 15,000 writes/s.

| percent of the role's time | caches | replicas | member | builder |
| --- | --- | --- | --- | --- |
| `send` and `recvmsg` | 10 | 7 | 7 | 5 |
| Polls, timers, sleeping and waking | 5 | 19 | 9 | 8 |
| Disk | 0 | 6 | 24 | 1 |
| Page faults, interrupts, kernel entry | 4 | 6 | 2 | 3 |
| Go's scheduler | 2 | 5 | 3 | 2 |
| Go's collector | 8 | 1 | 1 | 2 |
| Frames, admission and replies of reads | 13 | 3 | | 3 |
| Lookups and computed rows | 21 | 6 | | 2 |
| Fills, and scans of partitions | 12 | 17 | | |
| Commits and Raft | 8 | | 21 | |
| Streams | 4 | 10 | 4 | 10 |
| Applying changes | 7 | 10 | 18 | 64 |
| Checkpoints and flushes | 2 | 8 | 9 | 1 |
| The rest | 3 | 3 | 3 | 1 |

### 885d27b4 against 681ca51c
Three unprofiled pairs of the whole mix had suggested that caches and replicas were 5% slower than the release. Profiles do not confirm that for caches. These are the shape of
`scripts/measure-mix FRESHPATH 100000 30000` on 12 cores, each version with its own generator, under `perf record -C -F 999 -g` from second 6 to 14. Runs were interleaved.

| µs a request | 681ca51c, four runs | 885d27b4, five runs |
| --- | --- | --- |
| Requests/s per core | 22,984, 27,697, 24,624, 25,150 | 25,814, 25,538, 25,385, 27,431, 24,247 |
| Caches | 18.7 (16.8 to 20.1) | 18.1 (17.5 to 19.1) |
| - Expanding and compressing rows | 0 | 0.46 |
| - Evicting pages | 0.16 | 0.23 |
| - Fills | 3.39 | 3.19 |
| - The collector's marking | 0.40 | 0.22 |
| - Adding to the window | 0.23 | 0.12 |
| Replicas | 8.5 (8.1 to 9.1) | 8.8 (8.2 to 9.7) |
| - Compactions | 0 | 0.63 |
| - Reads that miss the row cache | 0.01 | 0.34 |
| - Scans of partitions | 0.90 | 0.62 |
| - Publishing | 0.66 | 0.50 |
| Members | 5.9 | 5.8 |
| - Compactions | 0.09 | 0.42 |
| Builders | 6.0 | 5.4 |

Equal runs differ by up to a fifth, so the totals resolve no difference. The components show what was added:
- **Compression** costs 2.5% of a cache here, and fills fell by about half of that, which is within the noise. It stays for the fleet's [small caches](compressed-partitions.md).
- **Compactions** cost 1 µs more. The likely cause is the lower limits of [disk-space](disk-space.md), which were not varied alone. The release's replicas compact nothing within these seconds, so the steady cost is unknown.
- **The row cache** gave 16 MiB to the tail, to keep `storage.cache_memory`, and the mix's rows had just fitted. One run with `403MiB` took the misses back to 0.02 µs.

**Not kept:** admitting large written rows up to 16 MiB below the row cache's limit, in place of seven eighths. In three runs the misses took no time, but applying rose from 0.49 to 0.66 µs, mostly by page faults.
With 1.5 M keys the misses took 2.9, 2.7 and 2.3 µs without it and 3.0, 2.4 and 2.6 with it. So it gains only at about this script's size.

## The change
A cache restored all its threads for a second at every checkpoint, even with nothing to save, and its partition file made several times its size in garbage.
It now restores them only for large work, and reuses two buffers. In the mix's profile, checkpoints fell from 2.4% of a cache to 1.0%, and the collector from 7.6% to 3.3%.

| requests/s per core, alternating | e3c23465 | b276ba67 |
| --- | --- | --- |
| The fleet shape | 13,980, 13,992, 14,656 | 15,121, 15,438, 15,973 |
| The mix | 21,379, 24,512, 25,039 | 22,754, 25,988, 26,968 |

b276ba67 also had [huge pages](huge-pages.md) for the heap. They gained nothing in a later comparison and are removed, but this change was not timed without them.

## What stands in the way
- **Wakeups and packets.** The kernel has half of a loaded cache, and no function of the product has 3%. Three times cd0fa5f needs a sixth less in all.
- **Latency is the only large lever.** A `coalescing_delay` of 1 ms gave 11 to 20% more in three runs, each after one at 0.5 ms, and raised the p50 from 0.9 to 1.4 ms.
  Letting the replies to fills wait for the next round is the same trade, for an estimated 3%, so it was not built.
- **Standby connections.** From b276ba67 to df0f7e23, in which clients began to keep them, the caches of a region without clients rose from 17 to 58 millicores. That is 6% of the fleet shape.
- **The rest is small.** By the profiles, of the whole fleet shape: the Raft log's sync 2%, of which 0.5% writes the inode's time; decoding JSON on members 0.3%; sending views' frames under 1%.
- **The mix** needs 43% less. Its largest parts are lookups (10%), the builders' dataflow (10%) and fills (8%). Each partition that is too large is requested several times after a start.
