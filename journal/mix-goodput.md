# The remaining cost of the mix

**Problem.** `scripts/measure-mix FRESHPATH 100000 30000` used 5.0 server cores, and its target needs 2.9.

## Result
Commit fbcfbb55 alternated with the changes below, on 32 cores that ran nothing else. The target is missed.

| | before | after |
| --- | --- | --- |
| Fresh requests/s per server core | 20,661, 20,560, 20,963 | 19,796, 23,026, 22,010 |
| Cores of the six caches | 2.48, 2.51, 2.51 | 2.51, 2.18, 2.31 |
| Read p99, ms | 7.3, 8.8, 7.6 | 1,090, 7.9, 7.4 |
| Commit p50 and p99, ms | 80 and 121, 80 and 121, 80 and 120 | 119 and 967, 80 and 120, 80 and 120 |

In the first run after, the virtual processors waited 212 s for their host. In each of the others they waited under 3 s.

## Single changes
That run needs nine cores. On four, two regions with one node of each role take 16,000 to 20,000 requests/s and 8,000 to
14,000 writes/s. The figures are shares of a role's `perf` profile with kernel stacks, from one run each on a busy machine.

| change | before | after |
| --- | --- | --- |
| A cache prefetches the partitions, slots and records of 64 changes together | 11.3% of a cache | 7.1% |
| The write history has a table of its own in place of a Go map, and prefetches for 32 writes | 5.5% of the members | 2.7% |
| Commits that arrive together share their two polls of sockets, and a batch starts with its usual size | 4.7% of a cache | not measured apart |
| The only busy connection of an event loop stays on that loop | futexes: 10.1% of a cache | 7.9% |
| The forwarder writes its own frames and keeps its timer armed, and a simulated delay accepts a write that must not block | futexes: 7.9%, flushers: 2.0% | 6.9%, 0.8% |

A busy connection used to move to its own goroutine, so each of its reads woke a second thread. That protects the loop's
other connections, and the mix has none. It now stays after 20 ms without other input, while its callbacks take at most 1 ms.
The measured commit ended a callback with a backlog after 250 µs, where the present code does so after four reads.

## Rejected
- **One scheduler thread on each node.** In two alternating pairs the caches took 8% and 14% less, and the read p99 was
  15 ms against 11.
- **Frames of commits timed for the leader's next entry.** A cache would send 65 a second in place of 250, by estimate 2.5%
  of the mix. A frame that misses its entry would wait 15 ms more, which the commit p99 would show under load. Not built.

## What remains
Apart from fills and the scheduler, no item is above 4% of the mix.

| item | share |
| --- | --- |
| Fills, nearly all of recommendations: one call for each such request | about 15% of a cache and 30% of a replica |
| Sleeping and waking threads | 20% of a cache, 15 to 20% of a member or replica |
| Flushes, of which sorting is a third | 7 to 11% of a member or replica while one runs |
| Scans that only find a partition too large, once for each cache and partition | up to 18% of a replica in the first 20 s |
| `sku_sales` twice, and the order of a whole top-k ([view-speed.md](view-speed.md)) | 28% of a builder |
| Marking the window's pointers | under 3% of a cache |
