# The whole fleet through the brief's failures

## Questions
[The first run of the fleet](full-fleet.md) collapsed at 1.5 M requests/s, ran its faults at only 1 M, and has no verdict on them. One machine cannot show what a packet costs between machines,
how a shard behaves when its machines differ in speed, or the limits that grow with the fleet.

1. On two shards with the fleet's ratios of clients, caches and requests: do the scripts reach the checker's verdict, how long does the check take, which machines does a shard need, and where does a cache's time go?
2. On all twenty: do 821 nodes serve 2 M requests and 30,000 writes a second to 3,000 default TLS clients, 99.99% fresh, through lag, skew, an outage of the source, the loss of a region and a rolling restart?
   At which rate do they stop, and do they recover when the rate falls?

**The fleet serves that load, and the checker passed.** It missed 99.99% during the lag, and needed 2.5 s in place of 1 s after the outage. Its limit is between 4 and 6 M requests/s, and it recovered from 6 M in 4 s.
[The manual](../docs/evidence/failures.md#on-many-machines) has the shares of fresh reads. Each figure here is from one run, and each cluster had other machines, whose speeds differ by up to a factor of two.

## Rehearsals on two shards
95 nodes got 200,000 requests/s and 3,000 writes/s from 3,000 clients, so each cache had the fleet's connections and rate. The check of 750 M answers took 35 s.

| run | code and machines | result | verdict |
| --- | --- | --- | --- |
| 1 | e6f21947. One shard had 2 caches on each machine of 3 cores, the other 3 or 4 on 4 cores. 15 generators of 5 cores. | 93% fresh for 16 s after the rate rose, and 97 to 100% later, outside the outage. Two generators lost 35 and 45% of their time, and dropped most of the failed requests. 107 µs a request. | Passed |
| 2 | The same, in steps to 2.5 times the rate and back | 19% at the top, and still 57% 35 s after the step back. | **P4 failed:** 13,418 reads took over 10 s. |
| 3 | 2188f174. 2 caches on each machine, 21 generators of 4 cores, and each shard's replicas on both machines of their region. | 100% in most periods of 10 s outside the outage, 99.6% in the worst, and 99.6% at twice the rate. 72 µs a request. | Passed |

They found two bugs: [refusals that save nothing](futile-refusals.md), and [the generator's memory limit](bugs/generator-collects-without-end.md).
Run 3 peaked at 19,000 requests/s for each generator and the fleet at 33,000, so only the fleet has passed the rate from which that limit applied.

**Wrong guess:** that a request has seven hidden packets. Counted on the tunnel's own interface, it had 4.0 in run 1. The other 6.8 segments were the tunnel's.

## The fleet
The commit was 885d27b4. Each shard had, in each region, two machines of 4 cores with 3 caches, and two of 3 cores with 2. Each of 30 machines of 4 cores had 6 replicas of different shards.
Builders had 2 cores each, and gateways and members 6. 180 generators had 5 cores and 16 or 17 clients each. They presented a node's certificate, which makes a handshake dearer than an application's.
Machines read their `/proc` counters every second and their nodes' metrics every 2 s, which is the resolution of the phases.

| second | event |
| --- | --- |
| 0 to 24 | The reads rise from 0.5 to 2 M/s. Clients open their standby connections within about two minutes. |
| 70, 110 | All replicas begin to lag, by 60 s from second 130. Every node's clock is shifted by 300 ms, forward or back. |
| 135, 155, 175 | All members are killed; they restart; the lag and the skew end. |
| 205, 230 | The nodes of the region without two members are killed, and restart. Its machines still refuse connections, so this is no silent partition. |
| 260 to 400 | `cluster restart` of another region |
| 405, 417, 429, 441 | The reads step to 3, 4, 6 and 2 M/s. |

## Where the time goes
The columns and the limits are those of [the earlier table](full-fleet.md#the-table). *Sending* is all time that is not the product's user time, idle, withheld or on disk.
At 2 M/s it was 5% the product's kernel time, 12% the tunnel's process, and 18% interrupts or unattributed. The shares are of the whole phase, and the wait for disks was at most 0.1%.

| phase | limit | half | 90% | last | computing | sending | withheld | idle | waiting for | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Writing 6 M keys | 28 s: the members, at 40% the busiest role, fully used | 70.4 s | 71.3 s | 71.8 s | 2% | 6% | 6% | 86% | Commits' round trips, by inference | No tail: generators wait for each other. |
| A read at 2 M/s | 2 ms | 5.1 ms | | p99 111 ms | 7% | 35% | 9% | 48% | The next request | Slower machines: see below. |
| A read at 4 M/s | The same | 14 ms | | p99 442 ms | 11% | 42% | 8% | 39% | | Not analysed. |
| A read at 6 M/s | The same | 77 ms | | p99 2.6 s | 14% | 43% | 11% | 33% | The tunnels' sole threads | Busier tunnels and starved generators, by inference |
| A commit at 30,000/s | 61 ms | 102 ms | | p99 247 ms | | | | | Round trips and batching delays | Not measured. |
| The source returns, until current | 1 s | 5 s | 7 s | 27 s | 13% | 41% | 10% | 37% | The members' start and election, 2.5 s | The far region's streams. A slower machine: the last was a member with 46 to 61% withheld. |
| Replicas catch up 60 s | 0.3 s | at most 2 s | 2 s | 2 s | 8% | 37% | 9% | 47% | The first sample | No tail. |
| A region returns, until current | 1 s | 4 s | 6 s | 12 s | 21% | 33% | 12% | 35% | Builders' catching up | Its member, and a gateway 2 s before it. The cause is unknown. |
| Rolling restart of one region | 19 s | 96 s | | stopped at 140 s | 9% | 35% | 10% | 45% | The previous group, 8 to 10 s for caches | Waiting: each group waits for its slowest of 20 shards. |

| µs of the product for a fresh request | members | gateways | builders | replicas | caches | all | times the limit of 35 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 M/s, [earlier](full-fleet.md) | 1.2 | 2.1 | 3.3 | 9.4 | 108 | 124 | 3.5 |
| 2 M/s | 1.0 | 1.8 | 2.1 | 5.8 | 54 | 65 | 1.9 |
| 6 M/s | 0.4 | 0.5 | 1.0 | 3.7 | 37 | 42 | 1.2 |

**The changes explain only a part of that halving.** Side by side, they gained 11 to 16% of a cache by [coalescing](coalescing-by-rate.md), up to 12% by [compression](compressed-partitions.md),
and a few percent each by [fills](fill-cost.md), [streams](stream-costs.md), [packets](packets-by-kind.md) and [members' syncs](member-cost.md).
The earlier run had other machines, a collapsed shard, clients that were still opening connections, and 8% missed keys against 5.6%. The two commits were not compared on the same machines.

| cache machines at 2 M/s, by mean latency on the cache | latency | withheld | requests/s of a cache | missed keys |
| --- | --- | --- | --- | --- |
| The faster half | 1.0 ms | 3% | 3,430 | 5.2% |
| Up to 90% | 1.5 ms | 10% | 3,520 | 5.7% |
| The slowest tenth | 7.8 ms | 33% | 3,500 | 6.0% |

## The misses
- **The lag.** 84% of its failed requests were dropped by generators, and most others were those of the same generators. Each of nine such episodes that were examined, in the whole run, had a second in which 50 to 77% of that machine was withheld.
- **The outage's end.** A leader was elected 2.5 s after the restart. The writers' backlog then committed at 82,000/s, and the far region was current 2 s after the others. One machine [shows a part of that](bugs/gateway-crosses-regions-after-outage.md).
- **A step of the writes** from none to 30,000/s had a quarter of one second's commits [refused as overloaded](bugs/write-step-on-busy-caches.md).
- **Segments.** A cache machine handled 11.0 for each request, against a target of 5. The product's own were 3.3, of which [2.9 are the least over TCP](packets-by-kind.md).
- **One machine.** The targets were 1.4 and 1.7 times 681ca51c. These are three alternating runs of 3a2b0f59 on 32 quiet cores:

| requests/s per core | 681ca51c | 3a2b0f59 | ratio of the medians | p50 |
| --- | --- | --- | --- | --- |
| `scripts/measure-fleet-shape` | 13,103; 13,933; 13,132 | 14,006; 12,958; 15,578 | 1.07 | 0.8, then 1.1 ms |
| `scripts/measure-mix FRESHPATH 100000 30000` | 20,955; 24,032; 25,401 | 22,618; 24,186; 23,516 | 0.98 | 2.2, then 2.3 ms |

## What stands in the way
- **One packet for each request.** At three times the rate, the same code takes 42 µs, because wakeups are shared. Every role's profile is flat, and only latency buys more.
- **The tunnel,** which takes as much time as the product. At 6 M/s the busiest had 0.9 of its one core, and cache machines retransmitted 65,000 segments a second.
- **The rolling restart** still advances all shards together, so three regions would take about 8 minutes.
- **Not run:** a silent loss of a region, the loss of the leader's region, more than 6 M keys, and any second run.
