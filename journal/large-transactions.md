# Large PostgreSQL transactions on few cores

## Problem

`TestMigrations -long` failed on 8 cores, which PostgreSQL, the load generator and eight nodes share. Reads were refused during the insert of 5 million
rows into an unmapped table, and the `UPDATE` of 500,000 rows (22 MB) delayed orders by 1.8 to 2.2 s.
Other work used two to three of those cores in all but the last three runs below. A regression was the guess, but 880b63d fails in the same way.

## Where the time went

Temporary timestamps in each stage, `perf`, and the CPU time of each process:

- **The insert is PostgreSQL's.** Each WAL sender, that of `pg_recvlogical` too, needs 4.2 to 4.7 s of CPU time for what was written in 3.3 s. Over a third is
  the `recv` after each record. The connectors are idle. Five senders run, the load generator's included, and the scheduler decides which one lags most.
- **The `UPDATE` costs each sender 2.2 to 2.4 s**, as long as it runs, so any wait for a core is lag. A connector added 1.4 s of CPU time meanwhile.
- **Our share after the decoded commit was 1.0 to 1.2 s** in a cluster's first `UPDATE`, and 0.4 s in its second. The difference is mostly the first touch of new memory.

The stages of a first `UPDATE` on three connectors, in two runs before and one after. Each stage has its own timestamps, but the changes were only run together.

| stage | change | before | after |
| --- | --- | --- | --- |
| decoding, CPU time | Row messages are parsed without allocation. The change log has no pointers, and is indexed by hash: rehashing string keys alone took 0.27 s. | 1.4 s | 0.7 s |
| building the segment | The same log. | 81-181 ms | 40-66 ms |
| the Store's log | Written through a buffer of 1 MiB, not a copy. | 121-166 ms | 9-14 ms |
| row cache | A segment of over 8 MiB updates cached rows, and admits no other. Those then cost a table lookup at their first read. | 330-519 ms | 54-112 ms |
| memtable | Its index grows once. | 84-159 ms | 32-67 ms |
| filter | A subscriber without a match no longer allocates 22 MB. | not timed | |
| decoded commit to applied in a cache | | 1.04, 1.19 s | 0.35, 0.56 s |

## Results

Three alternating runs. 880b63d ran only these two events, as `-bulk-only` does. Each cell has the longest delay of orders, that of `pg_recvlogical`, and the refused reads.

| | insert | `UPDATE` |
| --- | --- | --- |
| now | 1.39 s, 1.06 s, 0 | 1.82 s, 1.68 s, 0 |
| | 1.69 s, 1.31 s, 0 | 1.83 s, 1.57 s, 0 |
| | 1.06 s, 1.21 s, **15** | 1.77 s, 1.27 s, 0 |
| 880b63d | 1.43 s, 0.27 s, 0 | 1.97 s, 1.55 s, **124** |
| | 1.52 s, 1.67 s, 0 | 2.74 s, 1.55 s, **625** |
| | 1.83 s, 1.59 s, **5** | 1.73 s, 1.03 s, 0 |

The target of 1 s is missed on these cores, by `pg_recvlogical` too. Without the insert before them, two updates gave 0.62 and 1.07 s (0.23 and 1.23 s),
and on four cores 1.84 and 1.09 s (2.82 and 1.83 s), with 2 refusals. The load generator's sender spills the insert to disk for 10 s after its commit, and so takes a core during the `UPDATE`.

The refusals of the third run were ours: those that it printed had "no token is left", at an age of 1.2 s and about 1,000 escalations. A cache prefetches tokens from two members. If only the third
is healthy, reads used it alone, and a grant that took over 25 ms counted as a shortage. They now fall back on a lagging member within the budget
(`TestLaggingMemberServesUntilHealthyOneGrants`). The table precedes that fix.

Three runs after it passed. Other work then used only about one core, which is the likely cause of their shorter delays.

| insert | `UPDATE` |
| --- | --- |
| 1.30 s, 1.15 s, 0 | 0.86 s, 0.34 s, 0 |
| 1.05 s, 1.06 s, 0 | 0.59 s, 0.78 s, 0 |
| 0.98 s, 1.41 s, 0 | 0.63 s, 0.44 s, 0 |

A fourth run, with `-bulk-only`, failed: the insert delayed orders by 2.1 s (`pg_recvlogical`: 1.44 s), and 124 reads were refused. It was not traced.
Its `UPDATE` gave 0.67 s (0.57 s).

## Why orders can be later than in `pg_recvlogical`

The test now samples `sent_lsn` and the wait event of each connector's own WAL sender. Two runs of `-long -bulk-only` on four cores of a busy machine both failed:

| insert | delay of orders | `pg_recvlogical` | the three connectors' senders | samples in which a sender waited for its connector |
| --- | --- | --- | --- | --- |
| 2,885 refused | 3.5 s | 1.81 s | 1.71, 2.84, 1.90 s | 0 |
| 12,710 refused | 9.46 s | 4.92 s | 3.83, 6.31, 5.13 s | 0 |

Senders of the same WAL differ by 1.1 and 2.5 s, and no connector held its sender back. `pg_recvlogical` is therefore one more sample, and no bound.
Orders seemed later than even the slowest sender, by 0.7 and 3.2 s. A timeline of each sender's lag and each node's age, on the same four cores, explains that:

| insert, ms after its start | senders | connectors | replicas | caches |
| --- | --- | --- | --- | --- |
| 2,123 | 1,101 | 1,049-1,219 | 1,156-1,290 | 1,428-1,438 |
| 6,126 | 3,312-4,011 | 3,333-4,049 | 3,466-4,153 | 4,155-4,293 |
| 9,755 | 5,176-5,682 | 5,606-5,907 | 5,495-5,908 | 5,982-5,991 |
| 10,648 | 0 | 7-1,746 | 28-42 | 78-101 |

A cache is about 0.3 s older than the slowest sender that it depends on. Its age peaked at 6.2 s, yet the test reported orders after 9.8 s. That figure is an artifact: an order that has not
arrived when its path passes the budget is refused until the whole lag ends. The waiting probes then also poll 200 times a second each, which overloaded the cache in a second run.

The `UPDATE` differs. Its senders lagged by up to 3 s, and had caught up 6.6 s after its start. The connectors followed at 7.4-8.2 s, the replicas at 9.0 s, and the builder at 13 s.
That delay is ours: each layer applies all 22 MB before the next commit, and eight nodes shared the four cores with PostgreSQL.

## What the test requires

The old assertion blamed freshpath for a commit that no connector had been sent. For the insert into the unmapped table alone, a refusal is now excused if the lag of the *fastest* connector's sender
then exceeded that path's budget less the delivery reserve, and no connector had held it back. So is a read at a floor that no sender had reached. Every other refusal, and any in another event, fails the test.
Only `budget_exceeded` and `floor_not_reached` are excused, and only by a sample from 20 ms before that read until its end. Each refused key of a read must be excused, by its own code and budget.
A sample counts only if every connector has a sender that began before the first event, so no replay after a reconnection does. The time for which a sender has slept since it was last
caught up, by `/proc/PID/schedstat`, is subtracted from its lag, which covers a wait for the connector between two samples. `TestOnlyOwnLagOfSendersExcusesRefusals` has each case.
Reviews (model-labelled) rejected three looser versions: 500 ms more, any code within the slowest refusal's latency, and slower probes of orders, which changed the workload.

Two runs of `-long -bulk-only` on four cores of a busy machine both failed, and the insert overloaded the cache in each. No run has had more cores since this change.

| senders' largest lags in the insert | refused reads | not excused, with reads of own writes | refused in the `UPDATE` |
| --- | --- | --- | --- |
| 0.94-2.19 s | 6,498 | 6,516 | 787 |
| 3.82-5.37 s | 10,305 | 8,665 | 2 |

## Not done

While all connectors lag, a stream returns to its preferred one even if that is 250 ms older. That cost a cache about 0.25 s in two traces.
Sending a segment while the Store applies it would save at most 0.2 s.
