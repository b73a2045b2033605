# Pacing bulk writes by compaction debt

## Problem
A store stopped its writer when level 0 reached 24 sorted runs, and the rate limit saw only the queueing delay that followed. At cd0fa5f an unthrottled
load of 15 M rows stalled commits for 3.6 to 5.1 s.

## Options
| option | result |
| --- | --- |
| Report the debt as a write delay | Rejected by reasoning: above 5 ms it also slows interactive writes, and below that it does not slow a load on an otherwise idle cluster. |
| Sleep in the applier | Rejected by reasoning: the log is first in, first out, so checkouts would sleep too. |
| **Each store reports a time for each MiB, which rises to infinity before its stop** | Kept. It needs no estimate of the disk's speed. The stop moved to 40 runs, so at 24 a load still gets more than a memtable a second instead of nothing. |

Every healthy member counts, because a stalled one delays its region's streams. A store that has stopped withdraws its report, so a hung disk does not slow the cluster for good.

## Measurements
With a disk that takes 100 ms to create a table, a writer that keeps the pause never blocks (`TestBulkPauseKeepsWriterFromBlocking`).

On real processes the stall did not recur, with or without the change: the loads reached only about 200,000 rows/s. Three alternating runs on 32 cores, with both clusters on one disk at once:

| | before | after |
| --- | --- | --- |
| One member on loopback: commits in a minute | 51,800 to 55,400 | 51,500 to 54,000 |
| Its slowest commit | 337 to 409 ms | 353 to 549 ms |
| Its checkout p99 (calm 3 to 22 ms) | 255 to 281 ms | 248 to 344 ms |
| `scenario bulk-load --scale 0.05`: bulk transactions/s | 154 to 177 | 151 to 166 |
| Its checkout p99 over the calm one | 2.5 to 2.8 | 2.3 to 2.8 |

All runs were 100% fresh. **The target of twice the calm p99 is missed**, and compaction debt is not the cause. In a trace on four cores, checkouts spent no time in the leader's queue, up to 16 ms on the way there, and
2 to 88 ms inside the database. The bulk window was 0.4 to 2 MiB, because the base latency that sizes it had risen from 1 ms to between 7 and 15 ms under the load itself.
A base latency that excludes the load's own writes is the next thing to try.
