# The Go client's read path

**Problem.** With 256 callers on eight cores and one connection, a single `Get` cost 14 us of client CPU time against 8.5 us for
rueidis. The server was half idle, and got requests in small batches.

## The profile
No arithmetic showed. A caller wakes on another core, and each cache line that it touches then costs about 200 ns. It touched a
`lookup.Batch`, its items, route groups, the attempt list and a copy of the options, before and after the wait. Starting a call
held the connection's mutex for six such lines, and took 15% of the time, half of it in the mutex's slow path.

## Changes
`freshpath-benchmark client --keys 300000 --batch-keys 1 --distributions uniform --duration 1s`, under `perf`. Cells are keys per CPU
second as a ratio to rueidis with Valkey, median (range) of three alternating runs.

| version | server | client | thousand keys/s |
| --- | --- | --- | --- |
| before | 1.22 (1.20-1.32) | 0.62 (0.59-0.70) | 326 |
| the four changes below, which were not timed apart | 1.97 (1.75-2.02) | 0.98 (0.88-1.01) | 580 |
| only one of the reads that end a hold takes the mutex | 1.82 (1.78-2.01) | 1.08 (0.82-1.13) | 573 |

- **No batch for the usual read.** One table and one cache go from keys to request and from reply to results. A late or stale reply
  resumes in the general code, so hedging and retries are written once.
- **A lock-free queue.** A read pushes itself on a list. Whoever ends the hold starts all of them under one lock.
- **One lock for up to 64 replies.**
- **Pacing by the peak of open calls.** The earlier rule used the calls in flight. When the client is the bottleneck, few are, so it
  sent small batches exactly when it had no time for system calls.

A read does not `select` on its context while its alarm is under 200 ms away. In the mix, `select` had taken 8% of the generator.

## What failed
- **Batches of half the peak**, not a third, for fewer system calls: the throughput fell from 628 to 484 thousand keys/s, and the server's ratio from 1.97 to 1.62.
- **Twice Valkey per server core is not reached** with single keys. The client still limits the rate, so the cache is half busy, sleeps between batches, and spends 41% of its
  time in system calls, 12% in waking the client. Decoding and framing each call take another 25%, and the lookup 14%. One frame for many calls was not built.

## `Options.BatchDelay`
On small virtual machines a packet costs about 90 us, and a client with many caches has too few open calls on each for pacing to begin.
The option spaces the writes to one cache. It is off by default, because it delays a caller that has the connection to itself.
It was replaced by [adaptive batching](adaptive-batching.md).

## A packet for each request
**Problem.** With 1,000 TLS clients in one process, a read of ten keys cost about 70 µs at 10,000 a second. It sends 1.02 packets, so splits and hedges are no cause.

| cause | share of the profile | change |
| --- | --- | --- |
| Each client sampled the kernel's clocks itself: 6 system calls a read | 5% | One clock for the process: 0.2 calls. A lone client gains nothing. |
| The alarm's timer expired after every read, and started a goroutine | 5% | The last reply of an idle connection stops it. |
| Ranking locked the connections of both caches | 4% | It takes no lock, and reads the second only if the first is slow. |
| About 25 dependent cache misses from the session to the socket | 10% | Prefetches, at most once a millisecond for a connection. They take 4% themselves. |

They were not timed apart. With two cores for a minimal open-loop generator, which takes 9 µs itself, five alternating pairs gave
82 to 61, 74 to 63, 77 to 66, 78 to 76 and 91 to 73 µs on a busy machine.
Allocations fell from 2.3 to 0.4 a read.

Half of the rest is the kernel, and most of that is waking an idle virtual processor: the cache's after the send, and a second thread of the client whenever the
connection's reader hands a reply to its caller. `GOMAXPROCS=1` has no such thread, and took 52 µs against 72. A caller that reads its own reply would avoid it too,
but an idle connection then has no reader to notice its close. That was not built.
