# Fill leases and the miss path

## Problem
Each region's caches hold a quarter of the data, so about 27% of the keys miss, and most requests of 10 keys have a miss. The miss path
is as hot as the hit path, and it is where a slow fill can reinstall an old value.

## The guard
A fill read at index J may be stored only if the key did not change between J and the stream's position.

| option | outcome |
| --- | --- |
| Send the stream's position as the fill's floor | Rejected by reasoning: the replica would hold every key of the call, and the stream moves on while the reply travels. |
| Only the lease records changes | Not enough: a replica behind the stream returns a value that changed *before* the lease began. |
| **The lease records its key's last change, and 32,768 hash buckets record their last index** | 350 of 170,000 fills a second (0.2%) were not stored at 100,000 requests/s. |

## Cost
Profiles of a cache at 20,000 requests/s over six caches had 41% of the samples in system calls and futex wakeups, and 12% in
`ReadPending`. So the first changes remove wakeups.

| change | its own gain |
| --- | --- |
| Misses share the next call while one is in flight, for at most 1 ms. Before, up to 32 calls ran side by side, so there was about one call for each request with a miss. | 6,400-11,000 calls/s for 20,800 requests/s. The CPU gain was not measured alone. |
| One frame for each 4 ms tick (8 ms for budgets of 5 s or more), on ticks that all subscriptions share. Before, each subscription sent every 2 ms on its own timer. | One pair of runs at 20% of peak: caches 6.44 to 6.16 cores, replicas 4.44 to 4.11, builders 2.82 to 2.08. Reads after an own write: p50 2.8 to 3.5 ms. |
| Decode before the writer lock, prefetch 32 entries at a time, and find leases in a chained array. Map lookups were 6% of a cache's samples under overload. | `go test -bench WriterLock ./internal/role/cache`, four alternating runs: 413-515 ns before and 296-347 ns after for each key or change, 0.64 times by the medians. The candidate also had the hit path's later changes. |
| An applier takes all queued frames at once. | With 100 ms per call and a frame every 20 ms, the age stays under 300 ms (`TestContendedSinkKeepsUp`). One frame per call falls behind by 0.8 s each second. |

## What failed
- Batching every kind of fetch. A key without a token then waited for the source's reply to the other keys of its call, and a refill for
  the highest floor in it. Only fills are batched across reads.
- Using only a lease's result after a fetch. The stream or a window can pass the floor during the fetch, and the read was then refused with a
  stream 6 ms old. The entry is now looked up again unless the result suffices.
- A fixed pause between calls was rejected by reasoning: Go rounds a short sleep up to 1 ms in an idle process, which a client with serial misses would pay each time.
