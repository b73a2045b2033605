# Admission in the server

**Problem.** The Go client shed load only past 1,024 open reads on one connection, which one of thousands of clients never reaches.

## Measuring the delay
A Go server has no queue of its own: reads wait in socket buffers, in the poller and in the run queue. The kernel's receive timestamp covers the last two,
but merged segments keep only the newest. So a caller sends its own monotonic time before each group of reads, and the server keeps the offset
from that to the arrival, between two bounds that it knows: when it last emptied the socket, and the kernel's timestamp. A slewed clock or a longer link
therefore does not count as a queue.

## Deciding with reads served in order
| rule | result |
| --- | --- |
| CoDel's minimum over the process | Rejected on paper. Connections take turns, so a quiet one is punctual in any overload. |
| Nine in ten reads late for 100 ms (commit 0fd5efd) | Replaced by reasoning: it refuses the backlog of every pause, one burst, and eight callers on a starved machine. |
| Growth in two consecutive intervals | A fixed set of 1,200 callers triggered it in 8 of 10 runs. |
| Gradual growth above the peak has made half of the delay, and over 256 reads wait | It detected twice the capacity within 250 ms. But on real machines at half load it refused 0.05 to 0.3% of the reads in every calm period, while a virtual machine was slow. |
| Over 256 reads have stood for 500 ms, and the delay then grows by half of its peak | Used up to 880b63d: a false refusal at half load is worse than slow detection. The rows below were measured with the previous rule. |
| The queue's length from the rate of service | At 2,500 reads/s an overload took 250 ms to detect, and the refusal p99 was 151 ms. From the rate of arrivals, with reads of 16 keys, it was 25 ms. |
| Refusal above 20, 14 and 10 ms | Answered p99 of 39, 26 and 18 ms with 3,000 clients, against 8 ms at 90% load. The first also had hedges. |
| One delay for all reads of one send | Later groups looked as if they had arrived later, so a burst counted as growth in 5 of 100 runs. |

On virtual time at twice the capacity, where a refusal is free, goodput after the first second is 100% with one client and with 3,000. The answered p99 is 1.8 and 1.9 times
that at 90% load, and the refusal p99 15 and 13 ms (`go test -run TestTwiceTheCapacity -v . -clients 3000`). In the first second p99 is 380 and 560 ms, and
the hedges of 3,000 clients leave a goodput of 58%.

With real processes and the previous rule, all nodes on one core of a busy machine, 20,000 requests/s already caused refusals. Offered 70,000, they answered 21,000 to 26,000 at a
p99 of 62 to 155 ms against 13 ms in calm, and were normal one second after it (one run).

## Newest first
That rule missed the p99 by itself. At twice the capacity it decided after about 750 ms, and 1% of 20 s is 200 ms. With reads served in order, no rule can both
outlast a slow period and meet the target. Deferral separates the two: the order changes early, which costs no refusal, and the refusal comes late.

| option | result |
| --- | --- |
| Defer every read that waits 10 ms | Rejected on paper. The backlog of a pause of 400 ms at 90% load would wait 3.6 s, and a fixed set of callers would starve. |
| Hold late reads, and release all after an interval without any | It met the target on virtual time. With real processes at about 1.15 times the capacity, one quiet interval released the backlog, and p99 stayed at 400 to 900 ms. Repeating the test left the core idle while held reads aged to 1.5 s. |
| One goroutine serves the deferred reads newest first, and a level follows their net growth | Chosen. It needs no detection of spare capacity: if it takes too much, new reads become late and go first. |
| The same with no bound on a read's wait (dd95484) | On 101 machines, up to 2.3% of a region's calm reads starved to their timeout. The oldest now go first after 650 ms, and one stall no longer changes the order. |
| Hedges at the old end of the same list | They hid the age of the reads behind them. They have their own. |
| Refusal after 450 ms | 1,200 fixed callers on three caches were refused in 1 run of 150. With 600 ms, in none of 600. |

One cache with a third of a core got 36,000 requests/s, and 80,000 for 12 of the 19 s. Three alternating runs, on a busy machine. The later build also has other changes of speed.

| | answered p99 of the run | refusal p99 | goodput/s |
| --- | --- | --- | --- |
| In order | 248, 234 and 184 ms | 342, 241 and 266 ms | 41,600, 46,700 and 44,500 |
| Newest first | 86, 79 and 65 ms | 684, 717 and 721 ms | 47,800, 49,300 and 50,000 |

Calm seconds had a p99 of 17 to 83 ms. On virtual time, over all 20 s, goodput is 100% with one client and 99% with 500, and the answered p99 2.0 and 2.7 times calm.

**The price.** The first 600 ms of refusals are late. A slow period also has a longer tail: with four caches on one core that was stopped for up to 400 ms at random, the worst second had a p99 of
0.9 to 1.4 s in four builds before the last, against 0.43 s in order. Neither refused a read.

## Queues that the server did not see
| queue | evidence | change |
| --- | --- | --- |
| Reads that wait for fills | With 128 fills and 4,096 reads at most, a cache is a fixed set of callers to its replica. | 1,024 and 32,768. Not measured by itself: no run made replicas alone the bottleneck, because a fill costs far less than its reads. |
| Goroutines of the client | A generator on one core fell from 30,000 answers a second to none, and stayed there. On real machines 54% of its time was garbage collection, for 100,000 stacks. | At most 32,768 open reads. On 101 machines the collapse ended. That limit alone left a p99 of 1.8 s, so it falls to 4,096 while reads are refused. |
| The network | Saturated machines had 8 to 11 MB in send queues, and a p99 of 2.4 s. | A connection whose 20th percentile reaches 1 s gets a window. On virtual time, at twice a link's capacity, 9,550 of about 10,000 reads a second are then answered within 300 ms. |

## What failed in the client
- **Newest first makes a busy cache look quick.** It lost hedges and was ejected, which moved its queue to the next cache. A deferred reply now says so.
- **Diversion moved a fixed set of callers gradually,** which looks like an overload. Nothing is now diverted to a cache with a backlog.
- **A group of 256 slow keys looked like silence,** and every open read was copied to two more caches. Groups now grow only while they are quick.
- **Repeating refused reads while the number of open reads stays flat** still refused the fixed callers in a third of the runs, and was removed.
- **3,000 small clients** each hedged and pinged for every late read, and goodput was 67% of the peak over 6 s. With three free hedges instead of ten and a ping for one late read in ten,
  it was 128% and 151% over 20 s. The changes were not measured apart, and the peak was understated by noise.

## What remains
- `scenario overload --scale 0.1 --cores 2` on five busy cores misses the p99. It was 10 times calm when the load was near the true capacity, where slow periods are served and not refused.
  It was 41 times when the generator's three cores were the bottleneck, and its own lateness 0.4 to 1 s. Goodput was at least 95% of the peak.
- `scenario many-clients --scale 0.1` had an answered p99 of 307 and 852 ms. Its idle clients took 0.43% and 0.18% of a core.
- A fixed set of callers that gathers on one cache for over 600 ms, or whose reads all take 1 s, is still refused.
- Reads that wait for a replica's disk are in no measured queue.
