# Deadlines, credits and gateways on the commit path

## Problems
- A write without an ID that was held back on its way could commit after a later one.
- After 2 s without a reply a cache closed its connection and sent everything again. At 50% load a stall of 4 s left 0% acknowledged for 40 s.
- Every cache was connected to every member, and each ran its own bulk window with a floor, so 600 floors added up.
- A reused ID with different operations got the first transaction's acknowledgement.

## Deadlines
A deadline crosses a link as a timeout from a probe that the receiver sent earlier. Any delay, before or after, then counts against it. The leader checks
it last, when a batch leaves its queue, and everything behind that point is first in, first out.

A leader that was paused after the check could be elected again and propose the batch in a later term. So a batch names the term that the cache knew, and the state
machine rejects it in any other. That term began before the deadline. A later write is therefore behind it in the same term, or in a higher term, and
a deposed leader's log either keeps that order or loses the batch.

The latest probe alone would fail good writes after a cache's pause, because the probe has waited in the socket. The best probe of all would stay wrong for minutes after
a frozen clock. The link keeps the previous probe only while the measured round trip can explain the difference.

## Where the queue is
The first three were rejected by reasoning, and not built.

| option | verdict |
| --- | --- |
| Credits for each connection, which a gateway divides among its caches | Two allocators, and idle caches hold credit that busy ones need. |
| One window or rate for all sessions, steered by the leader's delay | It must converge over a factor of 600, a round trip late. |
| A session for each gateway | A cache could not resend through another gateway without a second layer of deduplication. |
| **The queue is in front of the leader's log; credits only bound its memory** | Priority, shedding and the deadline need no feedback loop, and a gateway keeps no batch. |

Priority at the leader needs one session for each lane, which commit-ordering.md had rejected. A bulk batch now names the interactive batch that it follows, and a connection stays in the bulk
lane until its bulk transactions are resolved. A refused batch enters the log empty. Otherwise its successors would meet a gap and be sent again.

## What failed
On virtual time, with a source of 100,000 rows/s behind 100 ms, at twice its capacity for 20 s (`TestOverloadKeepsGoodputAndLatency`):

| shedding rule | goodput | answered p99 / calm |
| --- | --- | --- |
| Refuse above 60 ms, from 400 ms after the first late start | 100% | 3.01 |
| From 250 ms, with a permitted delay that falls from the first late batch's | 100% | 2.14 |
| **The same, with a least window of 2 MiB in place of 1** | 100% | 2.28 |

A source of only 1,000 rows/s keeps its goodput too, but its ratio is 6, because the least window of 64 KiB is 400 ms of its work.

- **A slow disk passed for overload.** In `feed-overload` 0.6% of the interactive writes were refused. Their window followed the base latency, which leaves out slow syncs on purpose.
  It now adds the log's recent delay (`TestSlowLogIsNoOverload`).
- **Bursts.** A trace showed a cache holding its mutex for up to 68 ms to encode one frame, and a bulk window of 10 to 14 MiB for a feed of 179,000 rows/s. Frames now carry 512 KiB of bulk,
  late replies do not raise the rate, and a full entry ends the leader's pause. The first two took the slowest checkout beside a feed from 20.0 to 17.0 ms at a base of 10 ms.
  On real processes the machine was too busy to separate them.

## Results
| case | result | source |
| --- | --- | --- |
| A stall of 4 s at 30, 50 and 70% load | 100% acknowledged from 5 s on, with no resend | virtual time |
| 600 caches, 30,000 rows/s, source down for 20 s | from 1 s after its return, every write commits within 64 ms | virtual time |
| A gateway killed; paused | no failed write; the slowest took 14 ms; 262 ms | real processes, one region |
| Leader killed; paused, 8 times each | median 553 ms; 950 ms without commits | real processes, 600 writes/s, load average above 100 |
