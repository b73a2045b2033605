# The whole fleet on real machines

[scale.md](figures-0b00a3f/scale.md) has the figures of 0b00a3f. Each figure here is from one run.

## Packets are the limit
The first run had one shard in each region, each cache on its own one-core machine. A twentieth of the target is 100,000 requests/s. It was 98.8% fresh
there, with a p99 of 1.7 s, and at a quarter of that rate freshpath used only a third of the busy time. The rest was the machines' user-space tunnel.
A bare TCP echo server with 40 clients gave the roofline:

| cores | last rate with a median under 15 ms | next rate, and its median |
| --- | --- | --- |
| 1 | 1,000/s | 3,000/s, 21 ms |
| 2 | 20,000/s (14 ms) | not run |
| 8 | 20,000/s (5 ms) | 40,000/s, 45 ms |

A cache's share of the target is 3,333 requests/s and nearly as many fills, and the leader's is 30,000 commits/s. One packet for each cannot work.

## What was changed
Streams are paced by fan-out. A client sends runs of 64 commits to one cache, and a cache spaces its batches by the size of the cluster.
These went in together, with larger machines for the builders, and were not measured apart. The leader's machine then took 30,000 commits/s at about 3 cores.

Reads share packets through `BatchDelay`, if a generator uses few caches. On 60 one-core caches at 200,000 requests/s, all fresh:

| `--batch-delay` | caches of a generator | p50, ms | p99, ms | cache machine busy |
| --- | --- | --- | --- | --- |
| 2 ms | 4 (`--group-by-slot`) | 8.1 | 81 | 52% |
| 4 ms | 4 | 8.5 | 45 | 52% |
| **8 ms** | 4 | 11.2, and 12.0 in a second run | 35, and 48 | 46% |
| 8 ms | all 20 | 12.5 | 53 | 61% |

The longest delay had the lowest p99. At full size a generator without `--group-by-slot` would spread its requests over 200 caches, at about one
for each delay. That was not run.

## A commit that was applied twice
The first run with 60 M keys was rejected: 10 M answers had the right value under a later version than the acknowledged one. The generators' links had been capped to
slow the catalog, so commits queued in sockets. The client retried on another cache and got its index. The abandoned attempt arrived minutes later, after the source had
forgotten the request ID, and committed again. It would have overwritten any write in between. Attempts now carry an expiry.

The cap was there because back-pressure had failed: its floor was 2 MiB/s for each cache, so 48 caches let 140,000 rows/s through to heads that sustained
65,000. The floor now scales with the cluster, and `--catalog-rate` exists.

A wrong guess on the way: the commit index showed 92,000 rows/s under the cap. The disks showed half of that: the other indexes were repeats.

## Faults: 95 nodes against 835
The same six faults ran on 95 nodes at 200,000 requests/s, with cache machines 46% busy, and on 835 at 1.4 M, with cache machines 70% busy. Neither run had a violation.

| | 95 nodes | 835 nodes |
| --- | --- | --- |
| Fresh from 3 s into an 8 s lag | 100% | 54% |
| Escalations then | 57/s | 34,000/s |
| TCP segments into a source machine, calm and then | 14,000/s, 16,000/s | 14,000/s, 67,000/s |
| Commits after the source returns | backlog gone in 3 s | almost none for 15 s |

Size, headroom and some code all differ between the two, so the causes are a reading of the evidence and not proven.

- **Lag.** The refusals name session floors that are ahead of a cache's position, which was 2 to 5 s old. An escalated answer raises the floor, so the
  session's next read escalates too. All five source machines reached their packet limit. That delays the
  bypass streams, which closes the loop. The cache machines were saturated too.
- **Commits.** Up to 120,000 waiting commits arrive at once. They timed out on the caches after 2.4 s, yet reads showed that 90% of those with an unknown
  outcome had been applied. The leader's machine was at its packet limit. Retries go to further caches, which undoes the batching.

The first guess for the lag was the escalated reads. Those are only about 1,400 calls a second for a member. Two larger sources were then reproduced on virtual time:

| source of packets | before | after | test |
| --- | --- | --- | --- |
| Under contention a cache sent every member a new token limit each 50 ms. It now waits 300 ms in a cluster of 192 nodes or more. | 55 demands/s a cache; 89% of the cap used | 10; 89% | `TestLargeFleetUsesTheCapWithFewDemands` |
| A new leader or connection forgot the base latency, which turned off the pause between batches just as the backlog arrived. | 1,000 batches for 1,000 commits/s | 37 | `TestLargeFleetSpacesBatchesBeforeTheFirstReply` |

Whether they end the collapses is not known. Still to try: a limit on a cache's unanswered batches, and a retry budget in the client.

Two things in that run are unexplained. Its calm phase was worse at 1.4 M than the same machines had been at 1.52 M three minutes earlier, on slightly older code. And nine seconds
after the partition healed, the source issued no watermark for about 4 s.

## Snapshots under a feed
In the second run with 60 M keys, both heads of the farthest region left their local source member for heads 60 and 80 ms away. One such connection carried about 35 MB/s,
against a feed of 24 MB/s and a change log of under a minute, so each snapshot ended behind the log. Their last snapshots came from the local member, whose store then grew
from 15 to 24 GB. The likely cause is that an open snapshot keeps the files that compactions replace. Neither is fixed.

A run with one node on each of about 1,000 machines was prepared and not made, because it would have shown the same two collapses.
