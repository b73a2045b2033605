# Event loops for the Redis protocol

The loops were built, kept for one release, and removed. The last section has the reason. [short-read-path.md](short-read-path.md) has their successors.

## Problem
With a goroutine for each connection, a single GET was just below the peers, 10,000 connections cost 0.63 of Valkey's
rate, and large values half of it. The kernel took two thirds of a batch, so system calls were the first suspect.

## What the kernel costs
A server in C that sends a constant reply of 32 values, on one core, with 64 connections. Thousand keys a second, four
alternating runs:

| server | client | runs |
| --- | --- | --- |
| epoll, read and write in turn | goroutines | 3112, 3701, 3321, 3842 |
| epoll, all reads and then all writes | goroutines | 2982, 3330, 3385, 4292 |
| the same with Reno instead of BBR | goroutines | 2888, 3003, 3512, 3977 |
| io_uring: multishot receive, registered files, deferred task work, one call a round | goroutines | 2775, 3682, 3530, 3745 |
| epoll, all reads and then all writes | C, blocking | 3248, 2529, 2621, 3732 |
| the same | C, polling, so never woken | 3823, 3452, 3162, 4210 |
| io_uring | C, polling | 3911, 3616, 3096, 4374 |

io_uring gains nothing, so it was not built into the product. `perf` shows why: over loopback the sender also runs the
client's TCP receive path, and that profile is flat. Its largest entries are the client's wakeup, 5 to 8% of the
cache's time, and the zeroing of pages, 5%.

## Why the first prototype had reached 1.9 to 2.5 times the peers
Its divisor was smaller. The prototype served 1.9 M keys/s, about what the product does, but Redis then served 0.8 to 0.9 M.
The same Redis has since served anything from 0.75 to 1.6 M on these machines. Huge pages explain about 10% (1160, 750, 831, 1211
without, 991, 848, 951, 1334 with). The rest comes and goes with the host. The write stream is not the cause: the
ratio for MGET was 1.59 without it and 1.56 with it.

## The design
Each processor has an edge-triggered epoll instance, which is itself in the runtime's poller. A round reads up to 32
connections, prefetches the keys of their small reads together, and then replies. A connection returns to its goroutine
for a backlog, a full queue or its end, so the loop never blocks. `EPOLLRDHUP` replaces the timer that looked for the
end of a stream. The price: connections are dealt to loops by count, and one long reply delays the others of its loop.

Thousand keys per CPU second, Zipf / uniform, medians of six alternating runs. Single runs differ by up to 40%. The last
two rows run the same code for GET, so 5% is noise.

| design | GET | MGET 32 |
| --- | --- | --- |
| a goroutine for each connection | 77 / 80 | 1,614 / 1,569 |
| event loop, each reply at once | 80 / 84 | 1,683 / 1,647 |
| reads of up to 8 keys wait for the round, and are prefetched | 81 / 83 | 1,642 / 1,692 |
| reads of up to 64 keys wait for the round (chosen) | 88 / 86 | 1,800 / 1,617 |

Eleven short alternating runs on another machine gave 7% for GET and 3% for MGET. The guess had been 13% and 7%.

| further change | gain by itself |
| --- | --- |
| The limit of unsent output follows the reader's rate, instead of 128 KiB. | With a fixed 8 MiB in its place, MGET 32 of 16 KiB: 138 to 199 thousand keys. overload-shedding.md has its effect there. |
| The jobs of a round share one buffer for values. | MGET 32 of 16 KiB: 166 to 183 |
| Values from 8 KiB on go to the socket in a vectored write, without a second copy. | MGET 32 of 16 KiB: 183 to 192; GET of 1 MiB: 1.70 to 1.96 |

## Eight cores
The loops cost throughput here. Thousand keys a second for MGET 32, three alternating runs on a quiet machine:

| keys | goroutines, 1 core | loops, 1 core | goroutines, 8 cores | loops, 8 cores |
| --- | --- | --- | --- | --- |
| Zipf | 1342, 1388, 1788 | 1681, 1666, 1863 | 11011, 10097, 10819 | 10146, 9816, 10192 |
| uniform | 1479, 1708, 1625 | 1613, 1584, 1816 | 9495, 10174, 10945 | 9577, 10257, 9159 |
| one hot key | 1388, 1960, 1860 | 1555, 1604, 1769 | 11051, 9791, 10904 | 9992, 10405, 9669 |

The loops keep 7.5 cores busy and the goroutines 7.8. The cause is open. On another machine, loops that parked after
every poll served 11.3 M keys/s (7.3 times one core), and loops that neither parked nor yielded while busy 13.4 M (7.8 times),
with a tenth of the time in the kernel's run queue. That variant would leave the change stream and fills waiting for
preemption. The compromise, in which busy loops yield and one of them parks each millisecond, showed no gain in
three noisy runs. Eight constant servers in C scale by 7.9, so the kernel is not the limit. The design with
goroutines is commit 64e66a8.

## What did not work
- **Stopping the parser at a full queue** first hung a connection whose queue shrank again within one read. A model-labelled review found it.
- **10,000 connections gained almost nothing**: 0.78-0.91 of Valkey's GET before, 0.82-0.91 after. Most of the old 0.63 was
  the benchmark's fault. It timed the setup of each connection, which a cache does at the first request and Valkey when it accepts.
- **Prefetching the first line of all 32 records before their other lines**, and the sequence numbers too: 5 ns a key slower
  in each of four runs.
- **Reno** took a GET of 1 MiB from 1.9 to 3.0 thousand, because BBR's pacing timers are dear in a virtual machine. The
  congestion control is the operator's choice, and the peers would gain too, so the product leaves it alone.

## One design: no loops
The loops served only the Redis protocol. Loops for HTTP and the Go client were not built: their handlers block, and the Redis
protocol, with the least work for each request, bounds what they could gain. Commit ace345f (none) against its parent (loops), one core,
thousand keys per CPU second, median (range) of five alternating runs, on a machine with a load average of 60:

| read | none | loops | Valkey |
| --- | --- | --- | --- |
| GET, 64 connections | 88 (65-91) | 93 (80-110) | 94 (70-111) |
| MGET 32, 64 connections | 1,959 (1,558-2,074) | 1,659 (1,496-1,865) | 833 (769-1,023) |
| GET, 10,000 busy connections | 47 (44-52) | 58 (53-67) | 59 (53-68) |

The side without loops also dates its input (arrival-time.md). Only the last row differs by more than the noise: a goroutine's stack and
its socket's objects are probably out of the processor's cache by their next turn. The first version lost 29% there; 16% of its profile was
the sweep for arrival times, which now skips active connections and is in the table that way. The loops were removed all the same. They were over 500 lines
with a second implementation of `net.Conn`, they lost on eight cores, and a core with 10,000 waiting requests is 200 ms behind in either design.

## What the loops were worth
The 5% above is from the benchmark's own generator. With a lighter one, which often sleeps ([hit-path.md](hit-path.md#after-the-redesign) has the method),
0b00a3f served 15 to 25% more GETs for its CPU time, and 6 to 18% more batches of 32. Profiles of both in one run divide the difference of a GET:

| share | cause |
| --- | --- |
| 40% | Waking the client. A round's replies leave close together, so it sleeps less often between them. |
| 43% | User code: the scheduler and the poller, arrival times, and cache misses that the keys of a round overlapped. |
| 17% | The rest of the kernel |

Yielding between the lookup and the write puts all reads before all writes without a loop. It gained 2 to 6% on 64 connections and lost 11% on 4,000,
where every waiting reply holds its buffers. It was not kept.
