# Reads that run to completion

**Problem.** At 180,000 requests/s of the mix a read cost the nodes about 33 µs, where the target allows 15. Each fill woke a new worker, the flusher
twice and the reply's receiver on the cache, and a worker and the flusher on the replica.

## The roofline of one request
A request has 11.75 lookups, counting both inputs of a card, and about one of them misses. Requests arrive in groups of 20 to 60. The unit costs are
from profiles of this virtual machine: 25 µs for a send that wakes its receiver, 25 µs for the wakeup with its `epoll` and two reads, 0.2 µs for a
dependent cache miss, and 0.02 µs for an overlapped one.

| role | for each group | for each request | bound with groups of 40 |
| --- | --- | --- | --- |
| Client | 1 send, 2 wakeups | 2 goroutine switches, about 15 dependent misses, 1.4 KB copied twice: 5 µs | 7 µs |
| Cache | 3 sends (hits, fill, misses), 2 wakeups | 50 overlapped misses, 11.75 answers at 0.2 µs, one insertion and eviction, the kernel's copy: 5.5 µs | 8.6 µs |
| Replica | 1 send, 1 wakeup | one lookup of a longer row: 1 µs | 2.3 µs |

So the nodes need about 11 µs. They now take 15: 6.3 cores at 180,000 requests/s, of which the writes alone take 3.5.

## Counts
One region of three got 60,000 requests/s and 10,000 writes/s, on ten cores of a machine whose other cores were busy. Runs of one binary differ by
10 to 15%. Calls for each 1,000 requests, from half a second of `perf record -e raw_syscalls:sys_enter`:

| | sends | reads | `epoll` | futex | `nanosleep` |
| --- | --- | --- | --- | --- | --- |
| Caches before | 183 | 203 | 201 | 160 | 54 |
| Caches after | 115 | 124 | 93 | 42 | 7 |
| Replicas before | 54 | 113 | 114 | 144 | 72 |
| Replicas after | 28 | 55 | 56 | 18 | 15 |

"After" has the first three changes below. "Before" had no delay between regions, so its writes were grouped less, which overstates the gain.

## Single changes
One run each. A share of a profile is more reliable than a count of cores.

| change | its own gain |
| --- | --- |
| The row cache admits written rows of every size into unused memory, and has 7/8 of `cache_memory` in place of 2/3. The memtable also answers on the connection's goroutine. | Replicas 0.83 to 0.60 cores, and with 100 writes/s 0.64 to 0.37. Pebble's `Get` left the profile. |
| The goroutine that read the requests sends their fill. The one that reads the reply completes the reads, and writes to the corked connection without blocking. | With 100 writes/s, caches 1.81 to 1.30 cores, and 15,700 to 6,100 context switches a second. |
| [Eviction by hits per byte](size-aware-eviction.md) | Misses 14.8% to 10.7%; caches 1.37 to 1.27 cores. |
| A waiting read is one block of memory, prefetched when it starts and when its fill returns. The table has 256 sequence locks in place of 4,096. | Starting and resuming reads: 6.4 to 4.9 µs a request. `GetAt`: 3.4% to 1.6% of a cache. |
| Prefetches of the ghost, the next record and an evicted page | Insertions: 1.3 to 1.0 µs a request. |
| Prefetches of the reply and the session in the client | `readDirectly`: 22.0% to 17.6% of the generator. |
| The memory of fill replies is reused. | Garbage of two caches: 41 to 18 MB/s, and half as many collections, each of about 10 ms. |
| A reply is encoded before its read is released, without moving its values. | Not measurable. |

The first gain needs rows that fit the row cache, as the mix's 1 M do. A long warm-up would have removed most of those `Get` calls too. With
`cache_memory` cut to 96 MiB, the replicas took 1.24 cores before, 1.13 with that change, and 1.17 with all of them. Pebble's `Get` remains the cost of larger data.

A lease now belongs to its call and not to its first reader. That is what lets each read end at its own deadline.

## The client's hold
A group costs the nodes about 200 µs, so the hold trades their time against the median. 18 nodes on 16 cores of a quiet machine, 180,000 requests/s:

| hold, in write calls | cores | read p50, ms | p99, ms |
| --- | --- | --- | --- |
| 32 | 6.92 | 2.67 | 7.5 |
| 14 | 7.32 | 1.95 | 6.8 |

On ten cores, 12 gave a p50 of 0.9 ms against 2.5, for 27% more time on caches and replicas. The hold is now 20. Its run in that table was disturbed by the
host (7.63 cores, 3.2 ms), and a later commit had a p50 of 2.1 ms. A closed loop of `Get` calls served 1.13 to 1.21 M keys per server second with 20, with 32,
and with a fixed 0.6 ms added to 10, because the count of open calls ends its holds.

## Together
One pair of runs on a quiet machine. The later commit also has other changes to hits and writes.

| | 0b00a3f | 97c8f03 |
| --- | --- | --- |
| Fresh requests/s per core at 180,000/s | 14,800 | 29,400 |
| Read p50 and p99 there, ms | 1.7, 9.3 | 2.1, 5.7 |
| Highest checked rate with a p99 of 10 ms | 160,000 | 333,000, at 37,900 per core |
| The next rate that was tried | 188,000: 10.9 ms | 392,000: 10.2 ms, at 40,600 per core |

## Caches that hold everything
Two alternating runs on ten cores, in seconds 25 to 29 after a cold start:

| `cache.max_memory` | keys that miss | cores of the caches | cores of the replicas |
| --- | --- | --- | --- |
| 40 MiB, a quarter | 7.9%, 7.6% | 1.11, 1.07 | 0.37, 0.36 |
| 200 MiB, everything | 2.0%, 2.7% | 0.88, 0.90 | 0.31, 0.29 |

The larger caches were still warming up, and at 2% most groups still have a fill. A pair at full size was lost: the virtual cores waited 603 s for the host
and ran for 1,177 s, the small caches answered 45% fresh, and the large ones 100%. The host's delays were not recorded apart, so that is no comparison.

## What failed
- **Pinning each cache to one core with one thread.** The misses on the state of waiting reads stayed. A virtual core that has slept seems to keep nothing cached.
- **One scheduler thread for each node** still saves about 15% (6.09 cores), but the p99 was 49 ms. The default stays. On a cache, waking threads is now 2% of the time.
- **A decoder that keeps an offset**, with an inlined path for short varints. Encoding and decoding both directions of a request take 0.6 µs in all, and no gain showed.
- **Not built: one more fill path** that only probes the index, fetches, and then reads the whole group again. By arithmetic it saves 1.5 µs.

## Headroom
The profiles are flat. A cache spends 18% on hits, 20% on starting and resuming reads, 18% in sends and 9% in the scheduler. The 2% of requests that read
aggregates cost several times their share, because each of their fills has a packet to itself. The generator needs 28 µs a request, about a third of it in the client.
