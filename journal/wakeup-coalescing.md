# Coalescing the wakeups of a cache

## Problem
In the fleet shape a cache took 58 µs a request, of which the lookups were 3. It made 0.45 context switches a request. A
virtual core that has slept has little of the process in its caches, and each timer or wakeup costs an exit to the host.

## Roofline
A server in C with 1,000 connections and 10,000 requests/s reads 260 B, runs AES-GCM in both directions, and writes 1,400
constant bytes. On a busy machine, where a cache took 55 to 60 µs, three runs of each:

| wait between rounds | µs a request |
| --- | --- |
| none | 35, 36, 38 |
| 0.25 ms | 39, 35, 38 |
| 0.5 ms | 35, 21, 32 |
| 1 ms | 31, 28, 31 |

Two thirds of that is `send`, because on loopback the sender also runs the client's receive path. A quarter is the
interrupt that wakes the client. Reno in place of BBR changed nothing. So three times cd0fa5f, which leaves a cache about
28 µs, is the cost of an echo server on these machines.

## Options
One cluster of the fleet shape on 32 quiet cores (AMD EPYC) changed its mode every 2 s. Cells are medians of four turns,
in two runs. In the second, the connections for fills were on the loops too. The latency includes the generator's timer.

| the loaded caches | millicores | switches a second | replica | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Two threads, waiting in the runtime's poller | 1,393, 1,332 | 9,200 | 149, 142 | 0.63 | 2.4, 2.6 |
| Two threads, the loop blocks in its own `epoll_wait` | 1,321, 1,238 | 9,400 | 159, 139 | 0.58 | 2.3, 2.4 |
| The same, 0.5 ms of sleep, writes last | 1,216, 1,122 | 7,600 | 149, 120 | 1.03 | 2.6, 3.1 |
| One thread | 1,170, 1,196 | 5,700 | 145, 157 | 0.45 | 2.0, 2.1 |
| One thread, writes last | 1,177, 1,163 | 5,700 | 145, 152 | 0.47 | 2.0, 2.0 |
| One thread, 0.25 ms of sleep, writes last | 1,168, 1,139 | 5,000 | 131, 130 | 0.69 | 2.3, 2.0 |
| One thread, 0.5 ms of sleep | 1,095, 1,053 | 3,800 | 120, 119 | 0.81 | 2.8, 2.4 |
| One thread, 0.5 ms of sleep, writes last | 1,048, 1,031 | 4,000 | 120, 122 | 0.96 | 2.8, 2.5 |
| **One thread, a `timerfd` of 0.5 ms, writes last** | 1,098, 1,097 | 4,400 | 128, 124 | 0.95 | 2.6, 2.4 |
| One thread, 1 ms of sleep, writes last | 973, 922 | 2,900 | 105, 107 | 1.48 | 5.5, 3.4 |

- A sleep on the only thread also delays fills, streams and every other client. The timer costs 5% more, and delays only
  the sockets that are chosen for it.
- Half a millisecond is the longest wait that keeps the p99. `cache.coalescing_delay` sets another.
- A loop that keeps its thread, and fills on the loops, gain 4 to 10% with two threads, and nothing with one. They were not kept.

## Design
A client that sends its next request after each reply would fall from thousands of calls a second to 2,000, and the load
would stay too low to end the waiting. So the choice is made for each socket, by the gaps between its requests. Sparse
sockets move to a second epoll instance, which the loop polls on the timer. The loop does so only while at least two of
their requests arrive in each interval. A saturated loop finds its timer due, and never waits.

The misses of such a round share one fill. It is sent before the replies, so the replica works while they are written.

## The interval
The finished code, with the [governor of threads](wakeups.md), in one cluster whose setting changed every 4 s. Cells are
medians of three turns on two machines of that kind.

| `cache.coalescing_delay` | millicores of the loaded caches | of all nodes | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 0 | 989, 1,147 | 1,463, 1,706 | 0.38, 0.41 | 2.0, 2.2 |
| 0.5 ms | 877, 995 | 1,319, 1,527 | 0.79, 0.83 | 2.1, 2.1 |
| 0.75 ms | 792 | 1,207 | 1.03 | 2.3 |
| 1 ms | 722, 906 | 1,149, 1,428 | 1.27, 1.37 | 2.5, 3.0 |

A line through the first machine's rows gives 21 µs a request, plus 78 µs for each context switch. So the loop also takes
the requests that arrive during a round, until a poll finds none, and only then starts the timer. On the second machine
that gave 964 millicores against 995, and 3,900 switches against 4,500. The p99 was 2.6 ms against 2.1, but 2.3 in the run
below. At 1 ms it gained nothing.

| `scripts/measure-fleet-shape` | requests/s per core | cd0fa5f in the same set | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 0.5 ms, one poll for each wakeup | 13,737 | 6,092 | | 2.5 |
| **0.5 ms** | 14,665 | 5,699 | 0.8 | 2.3 |
| 0.75 ms | 15,597 | 5,856 | 1.1 | 2.7 |

Each is one run. cd0fa5f had a p50 of 0.6 ms and a p99 of 2.2 to 2.3. Three times its goodput is missed.

## Other workloads
Two clusters of one region ran side by side on four busy cores, with 200,000 keys and 5,000 requests/s from 200 TLS
clients. That rate is too low for coalescing. The figure is the time of caches and replica against cd0fa5f, from one run.
A patched generator made the Zipf and moving stores, and the keys without tags. No cache exceeded `max_memory`.

| memory for 5% | 25% | 100% | Zipf stores | moving hot stores | one huge partition | no hash tags |
| --- | --- | --- | --- | --- | --- | --- |
| 0.74 | 0.51 | 0.52 | 0.62 | 0.64 | 0.65 | 0.79 |

## Smaller changes
These ran side by side too, with one cache and 1,000 clients. The figure is the median of six to eight windows.

| change | time of the cache | kept |
| --- | --- | --- |
| Prefetch a connection's seven closures with its objects, and load those once | 0.985 | yes |
| Profile-guided optimization, from 30 s of every role | 1.001 | No. The time is in cache misses, and a build took 7.5 CPU minutes. |
| Huge pages for the Go heap | 0.985 | no |
| Huge pages for the partitions too | 0.93 | No. Their regions are sparse, so they would exceed `max_memory`. |
| A saturated loop polls again before it waits | no gain for `GET` | no |

## What remains
- The profile of a cache is flat: `send` takes 29%, `recvmsg` 5%, lookups and computed rows 16%, and fills 14%.
  Dense regions for partitions would allow huge pages.
- Each wakeup still makes eight system calls besides those of its requests.
- A saturated `GET` is 72% kernel time, and no function of the product has more than 1.5%. Clock readings take 4%.
- In the Go client, `send` and `recvmsg` are already a third of the time. A caller that read its own reply would save only
  the handoff, 3% of the generator, because the poller wakes a second thread either way. It was not built.
- One client at 60,000 reads/s has a p50 of 1.3 ms and a p99 of 3.1 ms, or 0.34 and 1.1 ms with `SendImmediately`. The
  [hold](adaptive-batching.md#dropping-the-hold) stays the default.
- In bursts of 0.6 s from 192 connections on four quiet cores, `GET` served 82,000 requests/s and `MGET` 10 served 70,000.
  Valkey served 270,000 and 214,000, and memcached 152,000 and 95,000. The cache used only one of the cores, and memcached
  1.5. The cause is open: on two cores of another machine, a cache used both within 50 ms of such a burst. There it served
  0.6 to 0.8 times the `GET`s of memcached, and 1.2 to 1.6 times its `MGET`s.
