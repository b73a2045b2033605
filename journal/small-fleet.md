# A tenth of the fleet on real machines

## Question
On one machine, a request costs no packet on a network, all caches are equally fast, and a lost region's clients pay no round trip. Earlier runs on
many machines were fully fresh only with few, batching clients ([fleet-scale.md](fleet-scale.md)).

Do two of the fleet's twenty shards serve their 200,000 requests/s and 3,000 writes/s to 3,000 default TLS clients, 99.99% fresh, in health and through the
failure scenarios, a rolling restart and the loss of a region? If not, what fails first, and which machines does the full fleet need?

## Setup
95 nodes without heads on 59 virtual machines of 2 to 4 cores, at 930c2c2c: 5 source members, and in each region 2 gateways, 2 builders, 6 replicas and 20 caches,
those on 6 machines. Regions were 30, 60 and 80 ms apart. 18 generators of 3 cores read 6 M keys, of which a region's caches held a quarter.
The hypervisor withheld on average 0.4 cores of a cache machine and 0.7 of a generator's, and up to 1.8 of 3. The network ran in user space, and took as much time as the product.
Each figure is from one run.

## The first answer is no
| clients | requests/s | fresh | first to fail |
| --- | --- | --- | --- |
| 3,006 | 100,000 to 280,000 | 9% | The generators, from the first second, with caches at a tenth of their cores. |
| 306 | 50,000 to 200,000 | 92% | The same in one region, and caches on starved machines shed. |
| 306 | 100,000, in health | 100% for 60 s, at a p99 of 150 to 1,060 ms in the worst second of ten | |

The last run went on through faults, with the checker on:

| seconds | event | fresh |
| --- | --- | --- |
| 50 to 130 | Every replica 60 s behind | 100% in two regions but for 10 s at 92%. The third fell to 75 to 90%, and stayed there until 150 s. |
| 150 to 170 | 300 ms of skew, both ways | 99.99% |
| 170 to 190 | The source down | Stock 100%; everything 100% from 200 s |
| 230 to 270 | A region lost, whose clients move | 92% |
| 300 to 344 | A rolling restart of one region, 32 nodes | 100% there. From 335 s another region fell to 84 to 92%, and did not recover. |

P1, P2, P3, P5 and P6 held in 359 M answers and 1.1 M commits. P4 failed: 65 reads of a starved generator took over 10 s.

**The failure is in the client, and it sustains itself.** Once a generator was short of processor time, its clients took their own delay for the caches', hedged, dialed every
cache of every region, and timed those dials out. A third of such a generator's time was dials and handshakes, a fifth hedging, and a fifth the collector's work on waiting goroutines.
One generator opened 335,000 connections in three runs, where 7,000 suffice.
