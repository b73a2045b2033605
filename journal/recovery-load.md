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

`RetryBudget` keeps its limits of the rate, and adds a debt. It differs from those ten tokens in three ways.

- **A prompt reply refunds its attempt.** It shows that the attempt joined no queue, so a small client can still leave a slow or stale cache with every read.
- **The allowance follows the open requests,** so a busy client can move all that it has on a paused cache. The debt is a share of it. A debt in attempts, cut to a varying limit, would be forgiven at each fall of that limit.
- **One attempt is free after 4 s without any.** Without that, `TestSilentReplicasBoundEveryRead` failed: no reply paid the debt, so no hedge found the replica that had recovered.

| allowance, for each open request and ten more | model with three of four caches starved: p99 | runs without a refusal |
| --- | --- | --- |
| No debt | 434 ms | 36 of 36 |
| One attempt | 621 ms | 34 of 36 |
| **Two attempts** | 515 ms | 36 of 36 |

## Dials
The backoff of 2 to 32 s would keep a client from a returned region for 48 s, and [earlier limits](small-fleet.md#one-shard-of-twenty-collapsed) were reverted for such delays.
A dial that nothing answers costs a SYN a second, so the existing backoff of at most 5 s is kept. What was costly was a dial that got through and was then discarded, and so the handshake after a timeout has 10 s.
Only a *returned* node ends its region's backoff, and only with a prompt handshake: in a collapse, the caches of other shards answer all the time. Nodes still repeat a SYN every 250 ms, because they are few and a partition should end soon.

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
