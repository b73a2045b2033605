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
| 9,018 | 100,000 to 280,000 | 9% | The generators, from the first second, with caches at a tenth of their cores. |
| 918 | 50,000 to 200,000 | 92% | The same in one region, and caches on starved machines shed. |
| 918 | 100,000, in health | 100% for 60 s, at a p99 of 150 to 1,060 ms in the worst second of ten | |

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

## The causes, reproduced on four cores
30 TLS caches in three regions ran on three cores. A generator of 17 clients, with 3,000 reads/s, needed about a quarter of the fourth. For 15 s it was stopped and continued in random cycles of about 400 ms.
Unless a row says otherwise, each figure is from one run, and runs of one binary differ widely.

| change, added to those above it | share of a core | fresh while starved | connections, from 170 | slowest second's p99 |
| --- | --- | --- | --- | --- |
| None | 20% | 29%, and under 2% in the worst seconds | 550 | 9.0 s |
| Hedges, silence, pings and dials omit the process's own stalls | 20% | 59% | 500 | 8.3 s |
| A refusal while the run queue is long, later replaced | 20% | 100% | 173 | 1.3 s |
| The generator starts no request while its run queue is long | 20%, 15% | 58%, 57% | 510, 490 | 4.8 s, 5.8 s |
| A cache counts no delay of a sender as its own queue | 15% | 75% | 178 | 3.6 s |
| All changes, three runs | 15% | 89%, 99.7%, 80% | 201, 175, 206 | 4.9 s, 3.5 s, 5.6 s |
| The old generator in turns with those, on the new nodes | 15% | 32%, 19%, 24% | 513, 648, 584 | 10.4 s, 13.1 s, 12.1 s |

The third and fourth rows show two stable states rather than the effect of those changes. The next cause decided between them.

**A starved client made idle caches shed.** A log of the callers of each dial showed that nearly all came from diversion: the caches themselves reported an excess of over a half.
A cache dated a read by the client's send time, bounded only by its own last read of that socket. Time that the read had spent in the client's output, or in the network, thus counted as the cache's queue.
Now a client stamps each write once, and the cache aligns the last stamp in its input with the kernel's timestamp. Several writes that the network delivers together still count with their spread.
Inferred: this is why all 18 generators saw refusals at 72 to 77 s, 93 s and 345 s, seconds after one of them had starved. The replicas of regions b and c shed nothing. Region a's counters were lost in its restart.

**Own stalls.** A probe sleeps for 5 ms and then passes the run queue. It runs only after an overdue call, and each late wakeup is an interval that failure detectors subtract.
It replaces the three punctual timers before an optional dial. Those passed between two pauses, and in a lost region they would delay the dials that are needed.
At first an alarm that ran before the probe recorded only the end of a pause. Merging the intervals cut the new connections of each client in `scenario starved-client` from 2.5 to 3.3 to under 0.4; the old generator opened 13.

**The collector's fifth** was no select. In Go 1.26, shrinking the stack of a goroutine that waits for a mutex walks the list of all later waiters. The profile's most contended mutex was that of the name resolver.

**A lost region** sent all of its reads to the nearest other, and the excess then swung between the two. Its clients now draw a region for each read, so half of them pay the longer round trip.
In the model, at 60% load in each region:

| | answered in the first 2 s | in the next 3 s |
| --- | --- | --- |
| The nearest region, with 2 and 10 caches | 95.5%, 97.0% | 98.1%, 98.8% |
| The same, with diversion to only one sibling, 10 caches | 96.7% | 98.3% |
| Both regions, with 2 and 6 caches | 100% | 100% |

With real processes, 17 clients lost their region at 4,000 reads/s without a refusal, but their 340 handshakes delayed the generator by 1.2 s.
Each client also redialed each dead cache ten times a second. That now backs off to once a second, and a read that has no cache left dials at once. Neither was timed.
The backoff alone failed the rolling upgrade test: a cache that had been down for seconds was still unconnected when the
other one stopped. The dial at once then had two gaps in simulation. It was skipped if a lost connection was the last
failure, and abandoned after a handshake of 100 ms. A client now waits for it until 450 ms after the start of the read.

**A cache machine that stalls.** Three of ten caches that ran for 40% of each 600 ms cost no refusal at 5,500 reads/s, at a p99 of 124 ms. The model showed none before the changes either.
The fleet's refusals were not retried, though, which happens only if the refuser reports no excess or every other cache reports some. A shed read now goes to any cache that neither sheds nor moves half of its reads. No gain was measured.

**An application with a goroutine for each request** has no bound like the generator's. One client got 15,000 reads/s, which need about 40% of a core:

| | share of a core | answered while starved | slowest read | afterwards |
| --- | --- | --- | --- | --- |
| Before | 14% | 1% | 18 s | 0.1% answered 8 s later |
| Refuse all reads while the run queue exceeds 800 ms | 14% | 2% | 13 s | Recovered in 4 s |
| Keep 512 reads open for each processor | 14%, 25% | 2%, 36% | 5.1 s, 2.5 s | Recovered in about 1 s |

**The runs on real machines had three times the intended clients,** which were 3,006 and 306. `load` started `--client-count` clients for each `--address`, and each generator had three of one region. The caches counted 8,941 connections, and 501 clients
of 60 caches exceeded a generator's 20,000 descriptors, which first looked like a leak. With `--region`, the addresses are now the seeds of one set of clients.

## The second answer is still no
The same shape on other machines, at a4572f41, which lacks the last two fixes above (the merged pauses and the count of clients). The hypervisor withheld on average
0.5 cores of a cache machine or a generator, and up to 1.8 of 3.

With 9,018 clients, 75% of the reads were fresh instead of 9%. The generators were saturated throughout, and ran out of descriptors before the check, so that run has no verdict.

With 918 clients and 100,000 requests/s, the checker passed P1 to P6 on 336 M answers and 1.0 M commits, and no generator dropped a read.

| seconds | event | fresh, in periods of 10 s | first run |
| --- | --- | --- | --- |
| 10 to 20 | The rate steps from 30,000/s | 90.8% | 100% |
| 20 to 50 | Health | 99.987 to 99.999% | 100% |
| 50 to 130 | Every replica 60 s behind | 99.67 to 100% | 86 to 100% |
| 150 to 170 | 300 ms of skew | 99.999 to 100% | 99.99 to 100% |
| 170 to 190 | The source down | stock 99.75 to 99.79% | 100% |
| 230 to 270 | A region lost | 97.4 to 98.4% | 92% |
| 270 to 300 | It returns | 95.5 to 99.5% | 97.8 to 100% |
| 300 to 350 | A rolling restart of one region, in 35 s | 96.1 to 99.8%; that region 95.1 to 100% | 92.9 to 100%; that region 99.95 to 100% |

Nothing stays collapsed now, but four rows are worse. The runs had different machines, so that does not show which commit is better.
Most refusals are still a cache's `overloaded`, with the cache machines half idle; their cause is unknown. In the lag, some reads were refused with a replica's age of 55 s, which the window should have prevented; that is not diagnosed either.
The intended 200,000 requests/s from 3,000 clients have not been measured with generators that have enough processor time.

## Third question
Four cores with stopped processes show no refusal, so the cause needs the real machines. At which step does a client give up a read that a cache has shed, while other caches have capacity?
Why do caches escalate while all replicas lag? And what does a request cost at the fleet's 100,000 requests/s for each shard, from 3,000 clients?
One shard on 40 machines and 132 cores answers that, with a trace of the attempts of each refused read.

One shard had 56 nodes, 3 M keys, 1,500 writes/s and 3,006 TLS clients. The trace was a temporary patch. *Stalled* means that a machine's nodes ran for 15 to 25% of the time,
in random cycles of 0.1 to 0.4 s. Each figure is from one run, and the hypervisor's share differed between runs.

| run | code | health | stalled machines | region lost | it returns | rolling restart |
| --- | --- | --- | --- | --- | --- | --- |
| 1, 2 | before; in run 2 half of the clients had fix 1 | 100% | 85 to 99.9% | 86 to 99.7% | 99.1% | 99.8 to 100% |
| 3 | fixes 1 to 4 | 91.8% for 10 s | 99.9 to 100% | 100% | 99.3% | 99.997% |
| 4 | young clients: before, and with fixes 1 to 4 | 100% | 96.6% and 98.4% of the run | | | |
| 5 | and fixes 5 to 7, with more steal time | 99.996% | 93 to 99.9% | 98.9 to 99.8% | 96.8 to 99.3% | 97 to 100% |
| 7 | and fixes 8 and 9 | 100% | 100%, with two stalled machines | 100% | 99.999% | 100% |

Run 7 was 99.998% fresh in all, and 99.96% in its worst 10 s, while the replicas lagged and the clients opened their standby connections. It had no checker. Runs 3 and 5 passed it, on 276 M and 249 M answers.
Runs 3 and 5 also stalled a third cache machine and the replicas, which run 7 did not.

**The guess was wrong** that shedding mistakes a stall's burst for a queue. In the earlier run, three machines that had lost up to 60% of their time did 96% of their region's shedding. Admission is unchanged.

| | cause | fix |
| --- | --- | --- |
| 1 | A client gave up a shed read for its retry budget, its circuit breaker, or a timeout of 225 ms. | That retry is free while a peer reports capacity, and keeps the read's timeout. In the same seconds, clients with it had 5,100 refusals and those without 20,700. |
| 2 | Most other reads timed out at their first cache, because earlier hedges had used up the budget. A stale reply after 450 ms was never retried. | Hedges after 300 ms have a reserve, and are refunded if they win. A late reply leaves 225 ms. Model: 77% answered before and 100% after, while a region's misses hang. |
| 3 | The window ended at the median of the local replicas. A replica whose lag had begun a moment earlier was behind it, so a hedged fill was escalated or refused, with that replica's age. | It keeps another 5 s or a quarter of the lag. A test reproduces the refusal; the gain on machines was not isolated. |
| 4 | At a region's loss, each generator made 6,700 handshakes of 1.5 ms, and redialed 3,300 dead connections ten times a second. | A busy client opens standby connections between 30 and 90 s. Redials slow down with the number of lost peers. |
| 5 | Any stall of 250 ms made all clients dial all regions, whose caches then stalled for the handshakes, for 8 s. | One optional dial for every 100 requests. Model: 48 dials instead of 150. |
| 6 | Caches that had started together wrote their checkpoints in the same second, which doubled their CPU time and set off cause 5. | Each has its own phase. |
| 7 | Late and shed reads went to a sibling on the same machine or replicas. | They go to a connected region first. Alone it gained nothing: see below. |
| 8 | Diverted reads were misses at the sibling, and an excess decays for seconds after a node has stopped shedding. | See below. |
| 9 | A connection that opened in a stall took its first ping, of seconds, for its round trip, and was never hedged. Inferred from the traces, and reproduced in a test. | A peer adds at most 450 ms to the hedge delay. |

Run 6 switched the clients between variants every 15 s, at 115,000 requests/s with two stalled machines. Each variant had three periods, of which the last 12 s count.

| variant | refusals | missed keys/s, in thousands | median second's p99, ms |
| --- | --- | --- | --- |
| Fixes 1 to 7 | 266, 64, 118 | 258, 242, 319 | 96, 162, 142 |
| Without fix 7 | 15, 4, 0 | 207, 217, 242 | 86, 129, 100 |
| A: with it, and a budgeted retry at a cache that has not shed for 1 s | 9, 19, 0 | 257, 240, 265 | 81, 60, 81 |
| **B: A, and diversion to a connected region in place of a sibling (fix 8)** | 0, 0, 0 | 154, 138, 133 | 60, 57, 72 |
| A, and a fifth of the hedges | 59, 19, 0 | 187, 207, 199 | 64, 96, 68 |
| B, and every hedge to another region | 39, 3, 27 | 147, 136, 163 | 48, 57, 79 |
| B, a fifth of the hedges, and no probes | 149, 12, 173 | 101, 111, 111 | 281, 108, 334 |

The order was fixed, so each variant inherited the state of the same predecessor. That of the first row was the last row. B without fix 7 was not run.

**Costs.** A cache has up to three times as many connections. A busy client pays another region's round trip for the reads that it diverts, and no longer moves reads to a sibling for latency alone.
A refusal of a shed read can take the whole timeout. In the model, goodput at twice the capacity stays above 95%. On real processes that comparison was inconclusive, because the machine was busy.

| in health, for each request | the product | with the kernel and the user-space network |
| --- | --- | --- |
| generator | 90 µs | 180 µs |
| cache | 90 µs | 225 µs |
| replica | 19 µs | 33 µs |

That network uses at most about one core of a machine, which is 25,000 requests/s. Admission cannot see its queue, so caches on two machines of 8 cores failed where five of 3 cores did not.

## One shard of twenty collapsed
In the full fleet, at the code of run 7, one shard failed in every region at 1.5 M requests/s and never recovered. Its offered requests had tripled, and its machines' networks were saturated while the caches idled.
Three causes were inferred from the code and the packet counts, which one shard could not show. Only the first change stays.

| cause | change | result |
| --- | --- | --- |
| The budgets were a client's, so one shard of twenty could use twenty times its share of hedges, retries and optional dials. | Each shard has its own, and its own circuit breaker. | A test bounds the rate. |
| A silent peer was dialed without a pause: a SYN every 250 ms for 3 s, and again after 100 ms. | 00d6c9c7: two such redials at a time. | **Reverted.** Two model-labelled tests found that a healthy cache waited behind the dials to a silent region. All reads were refused for 11 to 16 s after its return, against none before. |
| Failing reads bypass the backoff. Killed machines got about 8 dials a second from each client for each cache. | fc0f71d2: a client with 8 or more lost peers shortens 4 backoffs a second in all. | **Reverted.** Dead peers took those, so a restarted cache was used after 4 s instead of 0.15 s. |

No test reproduces the collapse, so none shows that it has ended. A limit of dials must be one for each shard and region, and needs that test first. No adaptive throttle of first attempts was built.

With at most two optional dials at once, 100 small clients lacked connections for diverted reads, and their p99 missed 50 ms in 4 of 24 runs of the model. Diversion may now make four.

## What remains
- Clients in their first 90 s have no standby connections, and the dials for shed reads have no limit.
- Requests for partitions that turn out too large were 99% of one cache's requests for partitions. All such requests took a tenth of the replicas' CPU time.
- Refusals have no lasting metric for the step at which a client gave up.
- That application does not get its proportional goodput. Starting its goroutines and refusing them took about 10 µs each, a third of a read.
- `scenario starved-client`, at a third of the CPU time, had 39%, 18% and 17% of its reads fresh against a target of 25%; the old generator had 2%.
  The process also waits for a core once it is continued, and spends time on the arrivals that it drops.
- 167 clients on one core were 100% fresh at 5,500 reads/s. With 40% of that core they were 43% fresh and opened 6% more connections. Their handshakes after the loss of a region were not measured.
- A limit of concurrent dials was not built, because dials to a lost region would hold its slots. TLS resumption still performs the key exchange.
