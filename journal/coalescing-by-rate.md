# A coalescing interval that follows the rate

## Problem
On [the fleet](full-fleet.md) a cache has 3,300 requests/s from 1,000 connections, and took 104 µs for each. An interval of 0.5 ms holds 1.65
such requests, which is between the thresholds at which [coalescing](wakeup-coalescing.md) starts and stops. So it saved nothing against a delay of 0,
some wakeups found no request, and sockets moved between the two epoll instances with 780 calls of `epoll_ctl` a second.

## Method
Two clusters of one cache and one replica ran side by side on four cores of a busy EPYC machine, each cache on a core of its own. *Low* is 3,300 requests/s from 1,000
TLS clients, with a feed of about 1,400 rows/s. *High* is 10,000 requests/s from 500. Figures are a cache's whole CPU time for each request, in windows of 3 s.

- The generator's timer sends in bursts, with which a delay of 0 cost as little as one of 1 ms. A patched generator slept on a `timerfd`, and so had Poisson arrivals.
  Two of those at the high rate saturated their cores in one later run.
- Small options were compared *within one process*, which drew a mode every 40 ms and took the trimmed mean of each. Repeats of that differed by up to 5% at the low rate and 2% at the high one.
- `perf record -p` showed 10% in `finish_task_switch`, and `perf record -C` 1%. The former starts its timer at each switch.

## The change
Without `cache.coalescing_delay`, the interval is the time of eight requests, between 0.5 and 1 ms. A set delay stays fixed. A socket leaves the coalescer only after that
has been unused for a second. The gap below which a socket never waits is still 4 ms. The two parts were not timed apart.

| rate, and the other side | µs, other | µs, now | switches a second | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Low, e6f21947 | 74, 72, 76 | 61, 62, 63 | 2,200 to 1,300 | 0.53 to 0.88 | 2.1 to 2.3 |
| Low, e6f21947 with a delay of 0 | 69, 74, 76 | 60, 61, 63 | 2,750 to 1,300 | 0.28 to 0.88 | 2.6 to 2.5 |
| Low, 8c17c744 on both sides, the other with 0.5 ms; three runs on a much busier machine | 81-99 | 76-88, a median of 0.89 times | 2,050 to 1,170 | 0.59-0.73 to 1.08-1.13 | 5.2, 6.1, 2.8 to 3.4, 5.2, 4.4 |
| High, e6f21947, with bursts | 40, 37, 40, 40 | 37, 35, 38, 37 | 1,850 to 1,420 | 1.06 to 1.43 | 5.2 to 6.3, with a generator 3.0 and 3.6 late |

Beside the low load, a client that sends each request after a reply had a p50 of 0.16 and 0.19 ms at 0.5 ms, and 0.20 and 0.18 now. With pauses of 2 ms it had 0.31 and 0.27,
and 0.34 and 0.31. With pauses of 6 ms it waits for the timer: 0.52 to 0.68 ms, and now 1.0 to 1.1.

| interval, within one process | low | high |
| --- | --- | --- |
| 0.5 ms | 1.13 | 1.06 |
| **1 ms and 0.8 ms** | 1, or 56 µs | 1, or 34 µs |
| 1.5 times those | 0.93 | 0.96 |
| Twice those | 0.91 | 0.96 |

A longer interval gains little more, and each step adds to every read. `coalescing_delay: 1.5ms` is there for a network whose own latency hides it.

## The profile afterwards
| µs a request, under `perf record -C` | low | high |
| --- | --- | --- |
| `sendto` of replies, fills and commits | 23.5, of which 6.8 wake the receiver | 14.5 |
| `recvmsg` | 3.5 | 2.8 |
| Polls, the timer and the scheduler | 6.0 | 2.5 |
| Lookups and computed rows | 7.4 | 5.0 |
| Fills, without their system calls | 5.2 | 3.2 |
| TLS | 1.8 | 1.4 |
| Decoding, encoding and recording | 2.8 | 1.7 |
| Prefetching a connection | 1.6 | 0.9 |
| The clock and the poll of heartbeats | 1.3 | 0.6 |
| Streams, commits, the collector and the rest | 12.5 | 5.7 |
| All | 65.6 | 38.3 |

The limit is the kernel's part and the lookups: about 36 and 23 µs on these cores. The rest is cache misses, spread over hundreds of functions, of which only the two prefetches have over 1.5%.

## What failed
| option | low | high | comment |
| --- | --- | --- | --- |
| One wakeup for all sources: the sole thread sleeps through the interval | 0.99, the median of eight windows | | 870 switches in place of 1,300, and 0.8 to 1.0 ms more p99. A wakeup that is shared still runs cold code. |
| Prefetch the connections of a round together | 0.99, 1.00 | 0.99, 1.01 | Without any prefetch: 1.06 and 1.09. |
| Poll until the instance is empty before the fill and the replies | 1.01 | 1.00 | With at most two polls, 0.98 and 1.01, and 0.99 twice. |
| One poll for each wakeup | 0.99 | 1.00 | |
| Prefetch the hot code at each wakeup: a line of 257 pages, 500 lines, or 1,825 | 1.00, 0.99, 1.02 | 1.01, 1.03, 1.03 | The addresses came from a profile of the same binary. |
| As a bound, omit the poll of heartbeats, the clock's sampling, the ancillary data of `recvmsg`, the histograms and the flusher | 0.98 | 0.98 | All five together. None was measurable alone. |
| `setsockopt` without the scheduler, at 250 handshakes a second | 0.85 to 1.11 | | It removes one of the three causes that wake the monitor thread. |

- **Batched system calls** were not built. Entering and leaving the kernel is about 1.5% of a cache, and `io_uring` would do the same work for each socket.
- **Lookups across the connections of a round** were not built. A request's lookups take 4.6 µs in the groups of one busy client, and 5.0 alone.
- **The fixes since 681ca51c** cost a cache nothing that this method resolves: 0.97 and 0.96 times its time at the low rate with 1,500 commits/s, and 0.95 to 1.19 at the high one.

## What stands in the way
- The kernel has half of the time, and a request needs its two packets.
- A handshake takes a cache 1,300 µs: 220 for the hybrid key exchange, 230 and more for certificates and signatures, 130 for the collector and growing stacks. The monitor thread takes up to 140 more, in eight wakeups that follow
  `accept`, the pipe of the handshake queue, and socket options.
- The clock's three system calls are 2% of a lightly loaded replica. The vDSO serves those clocks, but Go has no call for them.
