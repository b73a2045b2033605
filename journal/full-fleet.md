# Where the time goes on the whole fleet

## Question
[One shard](small-fleet.md) cannot show the limits that grow with the fleet: 30,000 commits a second through 600 caches, 136 subscribers on each gateway, and clients with hundreds of connections.

Do 821 nodes serve 2 M requests and 30,000 writes a second to 3,000 default TLS clients, 99.99% fresh, in health, through the failure scenarios, the loss of a region and a rolling restart?
At which rate do they stop, where does their time go, and why are the slowest machines the slowest?

**The answer was no;** [a later run](fleet-through-failures.md) has another. They were fully fresh at 1.0 M requests/s. From 1.5 M, and after the loss of a region, one shard of twenty collapsed and did not recover.

## Method
The commit was 2b4c21d8. 5 source members, 6 gateways, 180 replicas, 30 builders and 600 caches ran on 281 virtual machines with 1,206 cores, and 3,000 clients on 120 more with 720.
Regions were 30, 60 and 80 ms apart. There were 6 M keys in 4,000 stores, a quarter of them in a region's caches. That is far less than the disks hold: 150 M would have loaded for 20 minutes.
Each client read 400 stores, and so most of its region's 200 caches. The network ran in user space, in a process that saturates at one core of a machine.

Each machine read its `/proc` counters every second, and its nodes' metrics every 2 s, which is the resolution of the phases. Every figure is from one run.

| run | load | verdict of the checker |
| --- | --- | --- |
| 1 | Steps from 0.5 to 3 M requests/s in 125 s | P1 to P6 held in 1.74 billion answers and 3.1 M commits. |
| 2 | A step from 0.4 to 1.2 M/s, 25 s after the clients' start. About 5% of the reads failed from 5 s later. Files were being copied from every machine just then. | None: it was stopped. |
| 3 | 1.0 M/s through the faults, then steps to 2 M/s, in 442 s | **None:** the machines' time ended during the check. |

## The table
*Computing* is the product's user time. *Sending* is its kernel time, the network's process, interrupts, and unattributed kernel time. *Withheld* is the hypervisor's steal time.
The shares are of the cores of the server machines in that phase, up to the time at which 90% had finished. The wait for disks was at most 0.1% in every row.

| phase | limit, and how it was counted | half | 90% | last | computing | sending | withheld | idle | waiting for | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start, until current | 1 s: a process start, an election and a stream | 8.5 s | 8.5 s | 8.6 s | 14% | 19% | 6% | 61% | `source init`, which returned at 5.4 s | No tail. |
| Writing 6 M keys | 20 s: the gateways, at 41% the busiest role, fully used | 48.8 s | 49.4 s | 49.5 s | 3% | 7% | 3% | 87% | Commits' round trips, by inference: no role was half busy. | No tail. |
| A read at 1.0 M/s | 2 ms: the machines' least round trip | 5.6 ms | | p99 71 ms | 7% | 31% | 7% | 54% | The next request | Slower machines: see below. |
| A read at 2.0 M/s | The same | 20 ms | | p99 2.0 s | 12% | 35% | 8% | 45% | Timeouts of one shard | A collapse: see below. |
| A commit at 30,000/s | 61 ms: the mean round trip to the leader, and its quorum's | 105 ms | | p99 336 ms | | | | | Round trips and batching delays. Members were 88% idle. | Not measured. |
| Replicas catch up 60 s | 0.3 s: 36 core seconds of extra work on 180 cores, and a watermark | 2 s | 2 s | 2 s | 11% | 23% | 5% | 61% | The first sample | No tail. |
| The source returns, until current | 1 s, as for the start | 5 s | 7 s | 27 s | 10% | 33% | 8% | 50% | The first watermark, at about 3.5 s | Slower machines: the last member had 48% withheld, and the last three cache machines 56 to 62%. |
| A region returns, until current | 1 s, the same | 3 s | 11 s | 23 s | 22% | 34% | 8% | 36% | Builders' catching up, 11 s at 71% busy | Waiting: its member took 21 s at 23% busy, for an unknown reason. The last gateway was current 2 s after it. |
| Rolling restart of one region | 19 s: 19 groups in turn, of 1 s each | 90 s | 156 s | 156 s | 10% | 32% | 7% | 51% | The previous group to be warm, typically 5 s | Waiting: each group waits for its slowest of 20 shards, once for 30 s. |

Reads are a rate, so their limit is also one of processor time. An echo server in C needs [35 µs a request](wakeup-coalescing.md) at one wakeup each, on another kind of machine.

| cores of the product | members | gateways | builders | replicas | caches | µs a fresh request | the same, with the network |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1.0 M/s, run 3 | 1.9 | 4.3 | 5.4 | 14 | 119 | 143, or 4.1 times the limit | 451 |
| 2.0 M/s, run 1 | 2.3 | 4.1 | 6.3 | 18 | 208 | 124, or 3.5 times | 289 |

The slowest reads at 1.0 M/s were those of slow machines, and not of more work. Across the 180 cache machines, the mean latency had a correlation of 0.76 with the withheld time, and of -0.19 with the rate.

| cache machines, by mean latency on the cache | latency | withheld | requests/s | missed keys |
| --- | --- | --- | --- | --- |
| The faster half | 0.7 ms | 3% | 4,590 | 8% |
| Up to 90% | 1.2 ms | 10% | 4,650 | 10% |
| The slowest tenth | 7.9 ms | 30% | 4,690 | 12% |

## The collapse
The shares of fresh reads are [below](#results). In run 1, each of the other 19 shards served its 100,000 requests/s at 2.0 M/s, and their caches refused at most 163 keys a second.
The failed shard had no more load than they. Two of its nine machines had 28 and 38% withheld.

| seconds after the step to 1.5 M/s | each cache machine of that shard |
| --- | --- |
| Before | 5,000 to 8,000 requests/s, of which 6 to 18% of the keys missed; 65,000 to 100,000 TCP segments/s |
| 0 to 4 | The clients of the other regions dialed it: 3,000 to 5,500 new connections. Misses rose to 18 to 55%. |
| 4 to 12 | 16,000 to 29,000 requests/s arrived, in place of about 9,000. Up to nine tenths were shed. |
| From 30 | The network's process was saturated at about 200,000 segments/s, with 4,000 retransmissions. The caches used 0.4 to 1.2 cores, and answered 200 to 9,000 requests/s. |

The first guess was that the standby connections, which were a third open, had caused it. Run 3 refuted that: they were complete, and another shard collapsed 7 to 10 s after the loss of a region.
It stayed so for the 180 s from that region's return to the end of the run, also through the restart of its caches in one region.
Its *killed* machines received 110,000 to 220,000 segments a second, which can only be dials and their resets. Its returning caches then spent 3 cores a machine for under 600 requests a second, presumably on handshakes.

So a slow machine moves reads to caches that lack their rows, the hedges and retries multiply them, and the clients' redials keep the network saturated once connections time out.
The caches cannot see that queue. [The changes to the client](small-fleet.md#one-shard-of-twenty-collapsed) that followed have not run on many machines.

## What stands in the way
- **Stability, before speed.** Machines were 45% idle at 2 M/s. The limit is the weakest shard's behavior when its network saturates, and no test on one machine reproduces that yet.
- **Packets.** Sending takes three to four times the time of computing. At 1.0 M/s the cache machines handled 14 segments a request, and at 2.0 M/s 11, the network's own included.
  Their count at no reads was not measured. A connection carries about 4 requests a second at 2 M/s, so nothing is batched. Fewer and larger caches, or fewer clients, [batch](../docs/evidence/performance.md#goodput-per-core).
- **Coordination** in a rolling restart: shards could advance independently, instead of in groups. Three regions would take about 8 minutes, by arithmetic; the run ended in the second.

## Results
Requests that a starved generator dropped count as not fresh, and **bold** marks a missed target.

### Capacity in health

The target is 99.99% fresh at 2 M requests/s. Each step lasted 12 to 35 s. The checker found no violation in this run's 1.74 billion answers.

| requests/s | fresh | p50 | p99 |
| --- | --- | --- | --- |
| 1.0 M | 100% | 6.3 ms | 135 ms |
| 1.5 M | **97.0%**: one shard of twenty collapsed | 13 ms | 2.5 s |
| 2.0 M | **94.2%** | 20 ms | 2.0 s |
| 2.5 M | 93.9% | 38 ms | 2.0 s |
| 3.0 M | 79.0% | 774 ms | 3.4 s |

### Faults

The fleet got 1.0 M requests a second, half of the target. **This run has no verdict,** because it ended before its check did. Escalations peaked at 45,139 in a second, under the cap of 50,000.

| fault | target | measured |
| --- | --- | --- |
| None, while the rate rose to 1.0 M/s | 99.99% fresh | 100% for 105 s, and **99.47%** for 15 s in which several machines lost half of their time |
| All replicas 60 s behind | 99.99% | **99.975%**, at a p99 of 79 ms |
| 300 ms of skew, both ways | 99.99% | 99.999% |
| The source down for 20 s | Stock stays fresh | 99.998% |
| | 99.9% fresh 1 s after its first watermark | **99.3%**, then 99.8%, then 99.97% |
| A region lost, whose clients move | 99.9% from 2 s afterwards | **95.6%**: one shard collapsed, and did not recover |
| A rolling restart | 99.99% | **95.5%**, with that shard still down |

[One shard](small-fleet.md#third-question) at its full 100,000 requests/s was 99.998% fresh through a lag, stalled machines, the loss of a region and a rolling restart.
[An earlier release](figures-4746816b/failures.md) was measured through more faults, with fewer clients and on other machines. It was fully fresh up to 810,000 requests/s, and 98.5% fresh at 2 M with clients routed by store.
