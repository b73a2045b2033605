# The processor time of a write

**Problem.** With 30 k writes/s and almost no reads, the 18 nodes of the scenarios used 12 cores, or 22 us a write on each node.
A write is about 100 bytes, and needs a few cache misses on each node: 1 to 2 us. The rest was Pebble's skiplist and compactions, the
views' dependent cache misses, and a fixed cost for each small batch: system calls, wakeups, and on the source an fsync.

## Result
`freshpath scenario calm --read-rate 100 --duration 10s --no-check`, commit 6029992 against bcca930, three alternating runs, in cores.
The later commit also has fewer stream wakeups and a client that sends runs of commits to one cache. Those were not separated.

| | before | after |
| --- | --- | --- |
| 3 source members | 4.26, 4.38, 4.45 | 1.90, 1.49, 1.59 |
| 6 replicas | 2.40, 2.11, 2.61 | 1.29, 1.07, 1.12 |
| 3 view builders | 2.56, 2.44, 2.45 | 1.97, 1.61, 1.75 |
| 6 caches | 2.91, 2.94, 2.90 | 2.08, 1.71, 1.86 |
| all | 12.14, 11.87, 12.42 | 7.23, 5.88, 6.33 |
| write p50, ms | 65.0, 65.0, 65.3 | 68.6, 67.6, 68.1 |

## Single changes
One run each at peak, reads included, on 27 cores.

| change | cores before, after |
| --- | --- |
| A hash memtable with ingested tables (storage-engine.md) | source 3.49, 3.17; replicas 4.53, 3.68 |
| Pauses of up to 2 ms on the leader and the caches | source 3.17, 2.56 |
| The key filter, a padded Raft log and faster decoding, together | source 2.56, 2.28; replicas 3.74, 3.16 |
| Views (view-speed.md) | builders 3.01, 2.43 |

**Grouping.** Batches used to share an entry only if they arrived during one `Propose`, so each member synced without a break. The
leader now pauses for an eighth of the quorum's round trip, at most 4 ms, and a cache for half as long. That is the 3 ms of added latency. The
step from 2 to 4 ms was not timed alone. Below a round trip of 8 ms nothing pauses.

**Decoding.** A replica decodes each change four times, and once more for each subscriber. Decoding by offset, and copying runs of selected
changes instead of encoding them again, took `BenchmarkAppendMatches` from 91 to 32 ns a change (one run each, busy machine).

## What remains
That is still 12 us a write on each node, and the profiles are flat. In the last one of a source member, a third was system calls and an eighth the
scheduler. The views wait for memory and evaluate expressions; a join evaluates each row twice, before and after the change.

Not built: one input stream for each builder instead of one for each view. Publishing is under a tenth of a replica's time, and views
would then age each other.

## Empty appends
Raft follows each commit, and each heartbeat response, with an append that has no entries, and the member answers it. Under load the next
proposal carries the same commit index. The leader now withholds such an append while later entries are uncommitted, except for one a
tick. At 250 entries and 150 read indexes a second, on virtual time, the members sent 1,976 messages a second instead of 3,599.
The Raft loop, its receivers and the delayed sends went from 16% to 11% of the members' profile (one run each). In cores that is
inside the noise of a machine at load 60 to 95: 1.17-1.27 without and 0.94-1.38 with, beside 0.95-1.19 for 0b00a3f.

The rest of that profile: executing transactions 15%, the log's writes and fsyncs 11%, applying to the store 11%, flushes 10%,
publishing 10%, and the generator's 20 scrapes of `/metrics` a second 9%. On replicas, 60% of the time of fills is Pebble's `Get`. In
these short runs that is probably first reads of rows over 256 bytes, which only a longer warm-up would remove.

## The roofline of one write on the commit path
A write of about 200 bytes, at 30,000 a second, with three members. The unit costs are estimates: 5 us for a system call with its wakeup, 100 us of
processor time for a sync, 0.1 us for a cache miss.

| role | for each write | for each group | bound at 30,000 writes/s |
| --- | --- | --- | --- |
| The cache that takes it | two copies and a validation: 0.5 us | a read and a write toward the client, a frame up and one down: 20 us | 6 caches x 250 groups/s: 0.05 cores |
| Gateway | two copies: 0.05 us | a read and a write for each cache's frame | 0.02 cores |
| Each member | four copies and four misses (ID index, memtable, row cache, key filter): 1 us | a sync and about 12 system calls: 160 us | 3 members x 65 entries/s: 0.12 cores |

The profile of the members at 250 entries/s had 28% in system calls, 13% in the scheduler, and 25% in `Apply`, which is 3.6 us a write on each. On the caches `Submit` was 5%.
So the number of entries was the largest cost, and the ID index, at 7%, the largest for each write.

**Entries.** Each one wakes every node. `freshpath-benchmark scenario calm --scale 0.02 --read-rate 20 --write-rate 2000 --duration 6s --no-check` shows that fixed cost alone.
Three alternating runs at a load average of 48 to 83 on 32 cores. A starved run groups by itself, so it uses less.

| leader's pause | cores of all roles | write p50, ms |
| --- | --- | --- |
| 4 ms | 3.61, 3.39, 1.94 | 68, 69, 80 |
| 7 ms | 2.50, 2.71, 2.46 | 73, 71, 73 |
| 7 ms, and a watermark every 50 ms in place of 20 | 2.41, 1.92, 2.64 | 72, 78, 72 |
| 16 ms, with 8 ms on the caches | 2.24, 1.81, 1.92 | 78, 85, 82 |

The pause is now 15 ms for a quorum 30 ms away, with 4 ms on caches and gateways. Fewer watermarks gained nothing beyond the noise.

**ID index.** Linear probing with overlapped misses and no deletes replaced two Go maps, together with reused buffers. At 30,000 writes/s the members went from 1.25 to 1.16 and from 2.12 to 1.85 cores, in
the two pairs of runs with a similar load average. `BenchmarkApply/id` took 3.0, 2.7 and 3.6 us before, and 2.8, 2.9 and 2.5 us after.

**Together** with the new cache, streams and builders, at 30,000 writes/s, alternating with commit 0b00a3f at a load average of 48 to 84:

| cores | 0b00a3f | after |
| --- | --- | --- |
| source members | 1.13, 1.28, 1.51 | 1.13, 0.92, 0.93 |
| replicas | 0.81, 1.08, 1.12 | 0.74, 0.78, 0.80 |
| view builders | 1.52, 1.67, 1.80 | 1.30, 1.29, 1.33 |
| caches | 0.96, 1.30, 1.61 | 1.65, 1.26, 1.26 |
| all | 4.42, 5.32, 6.04 | 4.82, 4.24, 4.32 |

The target of 2.5 is missed. Most of the rest is applying each change on 15 nodes, and the 3,000 reads a second of the mix's checkouts.

## Streams are not what remains
`freshpath-benchmark scenario calm --read-rate 100 --duration 6s --no-check` on a quiet machine, three alternating runs, in cores. The checkouts add
3,000 reads a second. `max_bypass_bandwidth` was raised, because the initial load otherwise moves the streams to replicas for a minute.
Each line includes those above it. The target was 2.5 cores, and is missed.

| | source | replicas | builders | caches | all |
| --- | --- | --- | --- | --- | --- |
| 24cf4c7 | 0.85, 0.82, 0.90 | 0.79, 0.65, 0.75 | 1.04, 0.94, 0.97 | 1.32, 1.22, 1.28 | 4.00, 3.63, 3.91 |
| The third pass of view-speed.md, and two prefetches | 1.00, 0.91, 1.02 | 0.70, 0.63, 0.67 | 0.97, 0.88, 0.89 | 1.26, 1.22, 1.23 | 3.93, 3.64, 3.80 |
| Ticks of 12 ms in place of 4, not kept | 1.07, 0.98, 0.90 | 0.62, 0.76, 1.08 | 0.92, 0.96, 0.92 | 1.25, 1.30, 1.24 | 3.85, 4.00, 4.15 |
| Frames of `open_orders` 80 ms apart in place of 20, not kept | 0.78, 1.10, 0.77 | 0.72, 0.71, 0.65 | 0.83, 0.81, 0.80 | 1.18, 1.19, 1.15 | 3.51, 3.81, 3.38 |

- The source's figure varies by more than any gain, and the cause is not known.
- The last line delays that view by up to 60 ms more. It also fails `TestFleetWideFaultsAddNoTraffic`, because the status calls of a lag become 12% of the smaller calm traffic.
- The prefetches, from one concurrent pair of profiles: `rowCache.applyGroup` went from 7.8% to 7.2% of a store's process, and the cache's `ApplySegment`, with
  reused window chunks, from 12.3% to 11.1%.
- A cache spends under a fifth of its time on receiving and applying streams. System calls and futexes are two fifths, mostly for commits, replies and fills.
- Waking idle cores is the largest item. With `GOMAXPROCS=1` on every node, one concurrent pair took 3.51 cores against 4.35. On a saturated machine, where
  batches grow and no core sleeps, the same rate took 2.6 to 2.7.
