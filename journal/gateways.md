# Gateways, upstream selection and whole-read escalation

**Problem.** A lag of the replicas switched on relays, tickets, per-path windows and polls, and 821 nodes fell to 81% fresh. A relay that
stalled for 2 s sent its subscribers to the source for 11 s. Each source member had 1,800 connections. This entry replaces
[regional-relay](regional-relay.md), [bypass-forms](bypass-forms.md) and the thresholds by size of [stream-pacing](stream-pacing.md).

Counts below are from tests on virtual time unless they name processes. The machine had a load average of 50 to 140 on 32 cores, so its
latencies mean little, and no comparison of CPU time was usable.

## Streams

| question | chosen | rejected |
| --- | --- | --- |
| Splitting the log | The first subscriber of a filter scans the log, and the others copy its result. It is in the publisher, so members and builders have it too. | One decode into all shards inside the gateway: a second code path, to save an estimated 1% of a core at 30,000 writes/s. |
| Finding a younger upstream | One status call at a time, more slowly as the lag grows. | Long polls that answer on recovery: no packets, but a waiting goroutine for each pair of nodes, and the first node to recover draws everyone. |
| A restarted gateway's log | It starts at its heads' position. | At the source's position every cache would reset. A backfill by bytes needs log bounds that not every source has. |
| A snapshot longer than the log | The sender interleaves the changes, and the receiver spools them. | Pinning the sender's log lets a slow receiver fill the disk of a healthy node. |

Socket reads, writes and dials of the caches' streams, against calm (`TestFleetWideFaultsAddNoTraffic`):
replica lag: 1.000; start of a gateway lag: 0.262; gateway lag: 1.010; source outage: 0.061.

The streams of views, builders and shard replicas now carry their changes with the next watermark. Each cell is before and after in one
concurrent pair of 21 processes, with 6,000 reads and 3,000 writes a second.

| streams that wait for the watermark | TCP segments/s on the builders' ports | on the gateways', commits included | cores |
| --- | --- | --- | --- |
| All but the gateways' | 2,132, 1,123 | 3,780, 2,780 | 3.00, 2.69 |
| All but those and the caches' base streams | 1,992, 1,138 | 3,422, 2,996 | 2.41, 2.32 |

The first row made snapshots across lagging shards slower (`TestBusyKeysOfLaggingShardsAreReadAtOneAsOf` failed 7 of 40 runs), and delays the
visibility of every write. Heads were exempted after the second: changes that wait at a member are lost with it, and no node could then supply
a position that a cache had already served.
The first version lengthened the tick, so the sender also read its log later, and a log shorter than 20 ms of writes cost a snapshot. It now reads at the usual tick.

## The bandwidth limit

The default cluster streams 32 MiB/s from its members at 30,000 writes/s, so a feed of 100,000 rows/s exceeds the default 64 MiB/s, and some streams
must move to replicas. Tested on 18 processes at a twentieth of both the rates and the limit, for 28 s, one run each:

| design | oldest cache | refused keys |
| --- | --- | --- |
| A throttled stream repeats its watermark until it has reached it, so the subscriber sees the lag; members admit by measured rate | 5.5 s | 846 |
| A lagging bypass stream also tries replicas before other members, and a stream that leaves starved closes its class for about 9 s | 1.5 s | 0 |

The wrong guess was that admission alone would stop the hopping. A cache went from member to member, each subscription started young, and the lag added up.
The remaining peaks came from returns to a member, so a starved stream now stays on its replica for a minute: 1.0 s and no refusal.
Simulation seed 6, with a share of 16 KiB/s and no escalations, still refused reads in the 400 ms until a stall was noticed. A member now announces a frame that has waited 50 ms: 0.33 s.

At the full feed rate (`scenario feed --read-rate 20000 --duration 66s`, one run at a load average of 22) every path stayed 100% fresh, at an age of at most 0.77 s,
and 97,004 rows/s were committed. The streams' return to the members after a minute cost 3,803 escalations, and a read p99 of 86 ms for that second.

## One large transaction

After a PostgreSQL `UPDATE` of 500,000 rows (23 MB), orders were visible only after 1.8 s. The bandwidth limit was the suspect. A trace showed three causes:

| cause | change |
| --- | --- |
| The transaction was one frame. Any subscriber, replicas included, took its transfer for a stall, discarded it and started again elsewhere. | It travels in parts of 256 KiB, each with the upstream's newest watermark (`TestLargeTransactionCrossesSlowLinkOnce`). |
| A cache's 11 MB were paced for over half a second, although they fit in the member's share of that second. | The limiter also sums the last second, and passes a large frame of the tightest path that fits in 75% of it. Smaller frames stay paced, or a catch-up would use up the second and stop the other streams. |
| A cache decoded all changes into one growing slice: 230 to 270 ms. | It decodes 4,096 at a time: 42 to 82 ms. |

With the first two, one run at a load average of 32 gave 1.5 s: both caches had moved to the member that finished first, where only one frame fits.
With all three, three updates at a load average of 21 gave 0.55, 0.60 and 0.53 s, of which the connector took 0.4 to 0.5 s.

## Escalation

Reads get all of their tokens or none, because one member must answer them at one index. With grants of a fixed size, every holder could
be stuck with less than one read, so a demand names its read size and a grant is at least that. With reads of 180 keys and shares of 2,000, that
used 89% of the cap; a finer reissue step (5 to 1 ms) and grant interval (5 to 2 ms) brought it to about 90%. Up to one read of each share stays unused.

A shortage is not pushed through the stream. The gateway names the short classes with a refusal, and the cache believes that for one update
interval. Of 200,000 keys/s against a cap of 3,000, 2.7% reached the gateway. The reads that pass keep the demand open, so no other signal is needed.

Two bugs that the gateway fault test found: a stopping gateway refused its open reads in place of closing their connection, and a slow
gateway's late shortage report refused reads that had already moved to another.

## A shortage on 600 caches

The refusal that a cache believes for one interval did not scale. With all gateways 8 s behind on 827 nodes, each cache sent its whole load between two reports. A gateway
used 3.6 cores, and under 3,000 of 50,000 tokens a second were used. A cache now paces a short class at twice its share of the cap (52df6d5).

One run at 1.2 M requests/s, with a first form of that rule in which a read cost at most 500 ms, had no violation in 1.09 billion answers:

| | before | with pacing |
| --- | --- | --- |
| Escalations a second, late in the lag | under 3,000 | 47,000 |
| A gateway's cores | 3.6 | 1.5 |
| Refusal p99, without a token and otherwise | 549 and 893 ms | 422 to 453 ms |
| Fresh from 2 s after the lag | 99.2% | 99.995% |
| Fresh 1, 2 and 3 s after a partition healed | 91.9%, 97.0%, 99.7% | 96.1%, 99.6%, 99.999% |

[The fourth audit](audit.md) then found that one busy cache was held to its equal share. The corrected rule has run on 60 caches, not on 600.

A rule without the cache count was built to replace it: each key sent in a shortage costs a credit, each answered key earns two, and a cache without credit probes every 200 ms.
One refused call of merged reads then ends a busy cache's credit. It used 5,085 keys/s of 6,000 against 5,500, and 2,332 of 3,000. Probing sooner on a cache that had been
answered more gave 5,265 to 5,481, but starved reads of low priority and needed as many constants as the pacing. It was dropped.
