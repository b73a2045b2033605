# Callers bound the load that recovery adds

## Problem
A shard at 45% of its hosts' packet rate, and a link to the leader at 45%, stayed saturated after a trigger of 5 s ([reads](bugs/brief-spike-collapses-shard.md), [dials](bugs/redials-keep-idle-shard-down.md), [commits](bugs/write-spike-keeps-writes-failing.md)).
The queue stood in the network, where no node's admission sees it. In the collapse, 100 reads caused 145 hedges and 100 failovers.

The figures are single runs on 4 cores of a busy machine, with real processes in network namespaces, unless they say *model*. The model is `TestSaturationOfNetworkEndsWithItsCause`: virtual time, and `simnet.PacketLimit`, whose TCP retransmits but has no congestion window.

## Further attempts
A model-labelled test measured these patches 25 to 30 s after a spike, at 50% load.

| fresh reads | queue of 100 ms | queue of 1 s |
| --- | --- | --- |
| No change | 31% | 0% |
| Ten tokens, of which an answer earns 0.1 | 61% | 0% |
| Only the kernel repeats a SYN | 44% | 0% |
| A backoff of 2 to 32 s after a timeout | 80% | 23% |
| Those three | 100% | 97% |
| A throttle of first attempts alone | 88% | 0% |

`RetryBudget` keeps its limits of the rate, and adds a debt. It differs from those ten tokens in four ways.

- **A prompt reply refunds its attempt.** It shows that the attempt joined no queue, so a small client can still leave a slow or stale cache with every read.
- **The allowance follows the open requests,** so a busy client can move all that it has on a paused cache. The debt is a share of it. A debt in attempts, cut to a varying limit, would be forgiven at each fall of that limit.
- **It ends after 4 s of timely replies.** A model-labelled test paused all caches for 4 s, and lost the region 10 s later. A client with two reads a second still had its debt, and 10 to 24% of its reads timed out beside a healthy region.
- **One attempt is free after 4 s without any.** Without that, `TestSilentReplicasBoundEveryRead` failed: no reply paid the debt, so no hedge found the replica that had recovered.

| allowance | model with three of four caches starved: p99 | runs without a refusal | fresh reads in the 5 s of one slow host, and in the next 5 s |
| --- | --- | --- | --- |
| No debt | 434 ms | 36 of 36 | |
| 10, and one for each open request | 621 ms | 34 of 36 | |
| 20, and two for each | 515 ms | 36 of 36 | 96.2%, 64.2% |
| **6, and two for each** | 553 ms | 36 of 36 | 99.6%, 98.7%, with the limit of open reads |

A burst of 20 is 2 s of a small client's reads, and sufficed to spread one slow host's queue to the whole shard.
Pings were as many packets as reads in a collapse, so overdue reads send none while the debt is high. In the model at 70%, that raised the answers of the 10 s after a spike from 72% to 97% with a queue of 1 s, and from 66% to 76% with one of 150 ms.

## First attempts
At 67% of the packet rate, with a queue of 1 s, bounded further attempts did not suffice. Retransmissions, acknowledgements and the nodes' own traffic, which rose from 1,500 to 3,700 packets a second, kept the queue full.
`congestionLimit` therefore bounds a client's open reads of a shard. Unlike a throttle by the share of answers, it admits more as the queue drains. It needs a timeout *and* a standing delay outside the cache, so that it refuses no read of a slow path, a distant cache or a resumed one.

| | without it | with it |
| --- | --- | --- |
| 67%, queue of 1 s, three times the load for 8 s: fresh reads in each 5 s afterwards | 0% for all of 35 s | 0, 0, 72, 100, 100% |
| 45%, queue of 150 ms, three times the load for 20 s: fresh reads during it, and in the next 5 s (earlier constants) | 36%, 53% | 47%, 73% |
| Model at twice the limit, queue of 1 s: answers, as a share of the limit | 37% | 72% |
| Model at 50%, the 10 s after a spike: answers | 95 to 99% | 95 to 96% |

A first version could begin at any time within 20 s of a timeout. At 70% it refused 16% of the reads in later, short queues that would only have been slow.

**Misses.** At 67% with a queue of 1 s, recovery takes 15 s. That shard also fell behind without any trigger, in every run on this busy machine, and twice more within a minute of its recovery.
In the model at 70% with a queue of 20 ms, 97 to 99.97% are answered 10 to 15 s after a trigger. Goodput during an overload is about 55% of the limit on real TCP.

## Dials
The backoff of 2 to 32 s would keep a client from a returned region for 48 s, and [earlier limits](small-fleet.md#one-shard-of-twenty-collapsed) were reverted for such delays.
A dial that nothing answers costs only a SYN a second. What was costly was a dial that got through and was then discarded.

The first version backed off for up to 5 s after any timeout, and gave the next handshake 10 s. The simulation found both wrong: it requires every read 2 s after the nodes are ready, and seed 1 failed in 7 of 16 runs.
A handshake that a power loss had cut off hung for those 10 s. A handshake now has four times its own connect's duration, and at least 3 s. The backoff is at most 1 s, and begins with the second timeout in a row. With it from the first, 1 of 24 runs still failed, and now none of 72.

Only a *returned* node ends its region's backoff, and only with a prompt handshake: in a collapse, the caches of other shards answer all the time. Nodes still repeat a SYN every 250 ms, because they are few and a partition should end soon.

A node's other dials do not use that backoff. By a reading of the code, each loop has one dial open, no read shortens its wait, and only its timeout sets its rate:

| dial | timeout | wait before the next |
| --- | --- | --- |
| `routing.Pool` | 3 s | 0.5 to 1 s, from the second timeout |
| Commits and escalations (`ConnectUpstreams`), heartbeats | 3 s | 100 ms |
| Raft's lanes | 3 s | Up to 250 ms |
| Liveness | 2.5 s | Up to 500 ms |
| Subscriptions | 3 s, or less if another candidate is young | 250 ms for that candidate |

By arithmetic, the shared backoff would save about a sixth of the dials that time out, and delay commits and elections by up to 1 s after a partition. It was not added.

## Commits
3,000 commits a second, and four times as many from 10 to 15 s. The limit is about 55% of the spike.

| change, each with those above it | resent batches | saved in each 5 s from 10 s, in % |
| --- | --- | --- |
| None | 800 a second, without end | 4 to 40, 35 s later |
| A route that answers is left only after ten answers for each resent batch | 5,821 | 70, 8, 73, 90, 100 |
| All attempts are refused while the round trip is high and grows (replaced by the next row) | 8,861 | 69, 7, 44, 27, 77, 100 |
| The bytes in flight are limited by Little's law | 2,121 | 73, 22, 77, 100 |
| Answers pay for a stalled route's change too; resends go in frames of 128 KiB; a large backlog keeps its route | 601 | 71, 13, 72, 100 |

The first guess was that only routes that answer were left. A trace showed that most changes left a route that had answered nothing: the resent batches were one frame of up to 2.6 MB, which had to arrive whole.
In the model of `TestSaturatedLinkKeepsGoodputAndRecovers`, a spike of three times the link's capacity saved 810 of 12,000 transactions and left 2,900 unknown. It now saves about 4,800, and refuses nearly all others.
On real TCP the saved share during the spike is still far below the limit.

## Reads of a lagging region
The case is [remote-reads-keep-region-stale](bugs/remote-reads-keep-region-stale.md). The figures are single runs on 3 cores. The sockets' counters gave the senders in the collapse, in KB/s of a link of 1,000:
delegations 80 to 290, escalations through remote gateways 170 to 260, clients 110 to 210, and the member and gateways, with their own escalations, 120 to 280. Nearly all replies came too late.

A window of bytes in each caller was rejected by reasoning: one open read for each of 20 clients is already half of the link, and no client knows whether the stream gains.
The cache knows that, and every caller passes through it: a final refusal ends a client's retries, and so the ejections that send its first attempts abroad. So `linkShare` is the only limit, and no client has changed.

| rule | age of the caches 25 s after the outage | clients' bytes, KB/s |
| --- | --- | --- |
| None | 26 s | 150 |
| Limit while reads are late and the stream advances | 28 s or more | 140 to 400 |
| Also without an advance; every refusal is final; end 3 s after the last current remote cache | 28 s | 50 to 400 |
| End only after 10 s, and raise the share after timely reads | 22 s | 10 to 90 |
| Raise it when the stream gains, and otherwise only after 15 s | current after about 8 s, but 2 runs of the script still failed | 10 |
| **Raise it only after 15 s, with the two changes below** | current after 10 s at most | under 10 |

The wrong guesses: a stream behind a congested link delivers nothing for many seconds, because its frames are large. The survey's probes time out behind the delegated replies, so their failure is no partition.
And reads are timely again long before the stream has recovered.

With the rule before the last, the region was current within 8 s with `policy: refuse`, with a queue of 20 ms, and with 220 or 1,500 reads a second, and within 13 s with a queue of 1 s or `policy: degrade`. With 20 reads a second it took under 4 s, without the rule.
A share that rose with the stream's gain saturated the link again before the region was current. And with 97% of the reads refused, two other senders could still fill the link for over 40 s:

- The leader repeated a [probe's 1 MiB of entries](bugs/repeated-probe-delays-catch-up.md) every second. The member received 670 KB/s for 20 s, and its position stood.
- While a relay's position stood for 1.5 s, every gateway, replica and cache crossed regions, returned after a second with part of a frame, and crossed again. A backoff did not prevent that.
  It now keeps a node on such a relay for half of its duration, 5 to 20 s, unless the relay is silent. After an outage of 7 s the crossings fell from 25 to 12, and the region was current after 8 s instead of over 20 s.

Reads of an overloaded cache or replica are exempt, because another region serves them best. So are reads that are small beside the stream. Fills and forwards to other regions, and reads that only have a high floor, are not limited.
