# One limit for the write rate

## Problem
On 101 nodes, 160,000 ordinary writes a second left reads 69% fresh. Two rules slowed writes, both only bulk ones: the links' round trips above their minimum,
which had to learn the network's jitter, and each cache's stream age. With saturated caches, `TestFeedBeyondCapacity` had 4.3 times the calm write p99.

## The signal
All but the last two were rejected by reasoning.

| option | verdict |
| --- | --- |
| Hold a credit until the caches have applied its index | A lag of the gateways would stop all writes. |
| The applier's share of busy time | Ten caches on four cores saturate them while each applier is mostly idle. |
| Round trips | They contain the network's jitter. |
| From the kernel's receive timestamp until the apply starts | It stayed near 10 ms at a read p99 of 1 s. The kernel dates only the last frame of a read. |
| **The same, with the other frames dated by their send times** | It needs no learning. The jitter and path tests lost their 8 and 12 s of recovery time. |

## What failed
On 24 processes pinned to three cores, one run each.

- **5 ms of pacing credit for interactive writes.** Each stall lost its share of the rate, and 10% of a steady load was refused. It is now 200 ms.
- **A target of 8 ms, over a usual rate that began at the design's peak.** The limit stayed at 20,000 writes/s, and the caches shed reads, which kept the delay below
  the target. The target is now 5 ms, and a new leader measures the usual rate first. If it starts in an overload, it takes that for usual until the overload ends.
- **The limit alone did not help saturated caches** (4.8 times calm). A client sent 64 consecutive commits to one cache, which was 400 ms of a feed. Bulk transactions now go to a
  random cache. That came together with frames of 128 KiB in place of 512, and a faster fall of the limit.
- **The median of the subscribers, with 5 ms.** On 101 nodes reads were 96% fresh, because the slower machines were already saturated. The upper quartile has not run there.
- **One target for transactions of any size.** With five nodes on one core, `MSET`s of 600 KB fell from 55 to 10 MB/s, because each caused 5 ms of delay even at the floor. Dividing the delay by the
  size gave 21 MB/s. Without interactive transactions, the bulk lane now also has their target: 35 MB/s. `MSET`s of 110 KB remain at 17 to 27 MB/s, against 41.
- **Commit frames in a node's own delay.** One cache behind 300 ms of jitter raised its gateway's delay, and sometimes slowed another's feed by a quarter. A frame's wait now counts only for its own attempts.

Without the usual rate as a floor, an overload of reads would refuse checkouts, which frees little.

## Results
| case | before | after |
| --- | --- | --- |
| 28,000 reads/s and a step from 3,000 to 40,000 writes/s on three cores: order reads refused, by second | up to 84% | up to 21%, with the limit at its floor |
| `TestFeedBeyondCapacity`, write p99 / calm with saturated members, gateways and caches | 1.3, 1.9, 4.3 | at most 1.2 |
| The same: thousand rows/s | 10.4, 9.8, 15.8 | 5.6 and 6.1, which is the floor; 12.9 |
| The writes of `scenario overload --scale 0.15 --cores 2`: answered p99 / calm, and goodput / peak | 3.6, 186% | 2.5, 114%; 3.9, 151%. With a target of 4 ms: 1.8, 89% |
| Caches that apply half of the offered rate, on virtual time | no limit | goodput 96%, p99 twice calm |
| `scenario feed --duration 12s` at the full peak on 32 cores, ac47b72 and 6e326bf alternating: checkout p99 / calm | 2.8, 1.8, 6.7 | 1.4, 2.1, 3.3 |
| The same: thousand rows/s | 92, 100, 75 | 99, 53, 82 |

With `--cores 3` the generator saturated its own three cores, and was up to 3 s late for either version. The hypervisor withheld over 150 s of processor time from the runs with 75 and 53. A refused write still crosses its cache and gateway, which the limit cannot prevent.

## A pipeline against the 2 s deadline
`TestFeedGetsBackPressure` had been changed to accept `UNAVAILABLE`. Its source has a high latency, but enough capacity. The connection's limit of 4,096 unanswered writes held the
third part in the socket until it had expired. That limit now ends for input that has waited 1.5 s, and the test has its original form.

Counting the deadline from the connection's last reply was rejected: a client with a timeout for each command could then lose an update.

One conflict remains, and no design removes it. If the kernel has accepted N writes and the source orders fewer than N in 2 s, the rest must fail. N is about 10,000 small writes for each connection.

## A read after the session's own write
The leader withheld an append that only carried a new commit index, until the next proposal. Once those were 15 ms apart, a follower's region learned of a commit that much later than its writer.
That append is now sent, and a demanded position waits for no tick. In the same runs, at 180,000 reads/s, the two took the p99 from 22.1, 19.3 and 61.7 ms to 6.3, 6.4 and 10.7 ms.
30,000 writes/s alone took 3.6, 3.1 and 3.7 cores before, and 3.2, 3.5 and 3.5 after. The write p50 stayed at 78 ms.

## A member's CPU while replicas lag
One sample on 827 nodes had 1.9 times calm. With gateways, 4 M keys and 30,000 writes/s, one member used about 0.44 cores before, during and after a lag of 60 s. Every 50 to 100 s a compaction
took it to 0.84 (before), 0.92 (during) and 0.76 (after) for 5 s. Five profiles of 28 s had 0 to 4.0 s of compaction, and 8.3 to 10.4 s of the rest. The request IDs stayed under 0.6 s.
So a short sample can show that factor without any lag. Three members with 150,000 keys averaged 0.77 cores before the lag and 0.81 during it.

## Disk use under a feed
`scenario feed` ends before the change log has reached its 1.25 GiB. The same member then took 8 M more rows in 110 s. Its Raft log stayed under 340 MiB. From the 25th second
its store moved between 3.2 and 4.4 GiB without a trend, and so did the replica's.
