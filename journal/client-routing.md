# Failover, hot slots and overload in the Go client

## A region that is cut off
Its caches still answer, so nothing failed. A refused key went to one more cache, which was in the same region,
and order status was refused for about 3 s. Now two local attempts are followed by the nearest other region, and
a retry after a refusal is outside the hedge budget. To keep a fleet-wide outage from tripling the load, a cache on
which such retries keep failing gets one in 100 ms. The first rule reopened a cache after any one success, and in a source
outage at peak the rare successes kept it open; it now counts successes against failures. At first a refusal without a token was retried too: another
region sometimes had one, which kept the retries open and gave refusals a p99 of 139 ms. It is final now.

Consecutive losses never ejected a cache whose hits succeed and whose misses hang, so losses are a score.

## Hot slots
Spreading every key over its group would halve the effective memory. The client samples one read in eight and
spreads only a slot above a quarter of a cache's mean load. It uses shares, not rates, so many small clients
reach the same decision as one large one.

## Overload
- **Read latency as the signal** cannot tell a queue from escalations, which take 200 ms by nature. A ping passes
  the same queue and no upstream, so the client uses its delay.
- **Halving the limit at each ping** gave no timely answer at twice the capacity in the test on virtual time:
  each ping waits behind the whole backlog. The first limit now comes from the measured reply rate.
- **Delay alone** refused 256 closed-loop callers on a starved machine, who would have been served by waiting.
  The number of open reads must also grow past 1,024.
- **400 ms of delay** was too short: a stall of 680 ms under a bulk feed refused 2.6% of that second's reads, which
  would have been late but fresh. It is 800 ms.
- **A target delay of 15 ms** refused half of a load that fitted, for seconds after a stall. It is 30 ms, and a backlog that has shrunk by a
  quarter is not shed at all.
- **Growth alone** missed 8,192 callers once hedge alarms were postponed, because the check began after their backlog had stopped growing.
  Any backlog above 4,096 now counts.
- **The benchmark was wrong.** It counted replies by their scheduled time, so a run that never shed showed 200% of the capacity. It now
  counts them when they end, and reads into reused buffers, because `GetMany` of 128 keys at twice the capacity makes gigabytes of garbage a second.

## A busy cache is not a lost cache
A hedge or an ejection moves keys to a node that lacks them, where they cost several times as much. Near capacity that made the other node
slow too. A silent node and a busy one differ in that the busy one keeps delivering late replies, so the connection counts those, and postpones its alarms
while they are over a quarter. An abandoned call stays open for this. A hedge delay that follows the measured latency was rejected on paper: one
slow cache of two makes the median ambiguous, and it would not stop the ejections.

## The loss of a replica ejected both caches
With a replica paused or cut off at peak, the region's p99.9 over 5 s was 52 and 73 ms. A log of every slow read showed that fills were not the cause. The
replica was the head that the view builder followed. Card reads after a session's own write then refilled from another region's builder and lost
their hedges, which ejected both local caches, and all paths crossed regions. Such a row is now computed from its inputs first, and a loss by a cache that
answers other reads counts a quarter. With both, the p99.9 over 10 s is 14 ms. A cache that returns still refills from another region until it has caught up.

## The rewrite around one retry budget
The sections above describe the design up to 0b00a3f. Its shedder is replaced by [admission.md](admission.md).

Unless a row says otherwise, the figures below are from `capacity_test.go`: the real client, protocol and admission on virtual time, against model caches
of one core on which another owner's key costs double.

| question | tried | result |
| --- | --- | --- |
| Can one budget replace the retry gate? | By arithmetic | No. With a quarter of all reads refused, a tenth of the requests is a fifth of the refusals that cross regions, and the refusal p99 is 80 ms. The gate stays, as a circuit breaker. A stale region needs more than a tenth, so a retry that succeeds is refunded. |
| When is a node silent? | After 15 ms without a reply to a ping | 1,200 callers on a busy cache were copied to all three caches. Silence now also needs a read that another node won, or a full second. |
| Which latency postpones hedges? | The 75th percentile | Rejected on paper: a cache whose misses hang would look busy. The 20th rises only with a queue. |
| One cache in ten at a third of its speed, at 60% load | Divert a share of its reads while its 75th percentile is twice a sibling's | p99 1.8 times calm with one client, 1.6 with 30. In the first 2 s it is 150 and 22 ms. Earlier hedges were rejected on paper: each is a miss elsewhere. |
| 3,000 clients at twice the capacity | The budget alone | Goodput 76%: ten retries for each small client exceed a tenth. With no hedges for 5 s after an overload refusal, 99%. |
| A generator short of CPU (real processes) | Wake each overdue read to ask the budget | 36% of its time went to overdue reads. The alarm now asks the budget, and lets the read sleep. |
| A cache resumes after 10 s (real processes) | Readmit it at its first ping | 97.4% fresh during its return: it escalated until no token was left, which is final. It now ranks last for a quarter of its silence. |
| 3,000 idle clients on one cache (real processes, three runs) | No keepalives, a redial after a reset, routes every 20 s | From 16.5-17.0% of a core to 0.02-0.34%. |

With one of ten caches killed, paused or without upstream, p99.9 is 7, 21 and 23 ms, and no read is refused.

With real processes, `scenario slow-nodes --scale 0.1` had a p99 of 0.71 and 0.68 times calm in two runs, on five busy cores.

## The owner, or a subset of caches for each client
Commit 5db3b64 sends each client's reads to two caches. Five clients, ten caches of 2 MiB, 200,000 keys, 15,000 requests/s; three
alternating runs on a machine at a load average of 85, so only counts and CPU time mean anything.

| shape | routing | client packets a request | cache µs a request | client µs a request |
| --- | --- | --- | --- | --- |
| ten shards of one cache | owner | 0.45, 0.59, 0.59 | 95, 103, 94 | 55, 58, 57 |
| | subset, which forwards | 0.27, 0.23, 0.30 | 166, 134, 160 | 51, 44, 50 |
| one shard of ten caches | owner | 0.37, 0.60, 0.57 | 95, 119, 105 | 63, 60, 56 |
| | subset, which fills | 0.12, 0.20, 0.27 | 93, 91, 107 | 86, 48, 53 |

The owner stays. Across shards a subset costs 30 to 75% more in the caches. Within a shard the two overlap, with caches so small that most requests
need a fill either way; a subset would store each key five times. Neither was measured on machines with expensive packets.

## Rules of the Go client

`Dial` connects to the caches of its region, if those are at most 16. The client connects to other regions only when it needs them.
Hedges and retries of reads and commits share a budget of about one for every ten requests, so they cannot multiply an overload.

| when a cache | the client |
| --- | --- |
| answers late | also asks the next cache of the shard, and then the nearest other region, unless they report a queue. |
| refuses or degrades a key | asks up to three others for at most 450 ms, if the refusal code allows it. It stops asking a cache on which such retries keep failing. |
| reports a standing queue, or is catching up | moves a growing share of its reads to the nearest cache with spare capacity. If there is none, nothing moves. |
| sheds a read | retries it on a cache with spare capacity. If there is none, it refuses the next three of that path itself. |
| takes over 1 s more than its lowest latency for nearly all replies, with over 256 reads open | keeps as many open as are answered in 125 ms more, and refuses the excess at once as `overloaded`. |
| fails or goes silent | moves its reads and commits to the other caches, without using the budget. If the whole region has failed, it spreads its reads evenly over the others. |
| keeps losing reads to other caches | avoids it for 25 ms, which doubles up to 3.2 s while that recurs. A wait for a session's floor is no loss. |
| stays over twice as slow as the next one | gradually moves reads to that one. |
| gets over a quarter of a cache's mean load on one slot | spreads that slot over more caches of the shard. |

With more than eight calls open, the client holds requests briefly. The delay follows the measured cost of sending, and is at most 8 ms. `SendImmediately` turns it off.
A fixed set of callers that each read again at once is no overload. They are answered more slowly, unless they gather on one cache for over 600 ms, or each read takes 1 s.
Beyond 32,768 open reads, a client refuses further ones at once as `overloaded`. The limit is then 4,096, until it has refused none for 100 ms. Each path has its own,
which is higher by 1,024 for every path in use that is shed before it.

Time in which the process itself is stopped or waits for a processor counts toward `ReadTimeout`, but toward no hedge, ejection or timeout of a connection.
Once its goroutines keep waiting 400 ms for a processor, a client refuses reads beyond 512 open ones for each processor as `overloaded`, until a second after the queue has drained.
