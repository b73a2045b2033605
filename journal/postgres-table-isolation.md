# Isolating PostgreSQL tables

## Problem

One fingerprint covered all mapped tables, and the only repair was a snapshot of all of them. On 1.5 million rows, a new column
in a 50-row table refused order tracking for 13 s, or 87 s beside an open transaction, for which a new slot waits. A row above the size limit
caused repeated snapshots. The fingerprint also missed five kinds of change.

Every connector has its own slot, and a subscriber may change between them at any commit. So they must all derive the same changes from the WAL.

## Reloading one table

| option | outcome |
| --- | --- |
| Each connector reads chunks between its own watermarks, as DBLog does. | Each would give a row another version. Rejected. |
| One connector reloads, and the others copy the table from it. | Needs a second transport, and every stream must stop at the index of the copy. Not built. |
| All rows go through the WAL. | Changes the version of every row, and makes every view recompute all of them. Rejected. |
| **One connector compares the table with its Store, and emits the differences as logical messages.** | Chosen. A reload that finds no difference changes no row. |

A record in `system_rows` begins the load, so no new database object is needed. A patch applies only to a key that has not changed
since that record, which versions and tombstones show. Any later SQL snapshot is therefore valid for such a key. So the loader reads
page ranges in separate statements, which do not block the migration's next `ALTER`, and another connector can take over at any time.

A streamed transaction is converted while it runs, perhaps before a record that precedes its commit. The first design had two records
with a wait between them. One rule replaced that: a change counts only if its own LSN follows the record, and the loader waits for the
transactions that hold a write lock on the table. That also covers writes from before `ALTER PUBLICATION ... ADD TABLE`, which are never sent.

Waiting for each patch took 15.2 s for 500,000 changed rows at a load average of 70. With one patch in flight and a limit of 8 MiB/s it took
6.5 s at a load average of 45, so the two figures are not comparable. The first snapshot keeps its own path, since it would write every row to the WAL.

## Refusing one table

Connectors notice DDL at different commits, because each polls the catalog.

| option | outcome |
| --- | --- |
| Heartbeats carry the result of the check, and the first in the WAL decides. | Exact, but after an outage a connector would hold gigabytes until its first heartbeat. Rejected. |
| Overwrite every key with a row failure. | A large transaction, and absent keys stay wrong. Rejected. |
| **A status row for each table, repeated at every commit from a connector's suspicion until the record.** | Chosen. Only that row differs between connectors. |

Replicas, builders and connectors refuse a table without an empty status row, so a new table is never absent and fresh, and the wait
of one budget before `config apply` is gone. A cache needs only the changes of the row, because each of its entries began as such an answer.

## A view that reads a missing column

After `DROP COLUMN` or `RENAME COLUMN`, null would be a wrong answer: a sum would be 0, and a filter would match nothing.

| option | outcome |
| --- | --- |
| Block the input table. | The first design. One forgotten view refused the table and every other view over it. |
| A status row for the view. | A cache computes some views from base entries, so it would have to fetch that row when it starts. Not built. |
| **The evaluation fails.** | Chosen. A row has a field for each mapped column, even a null one, so a missing field is a missing column. No state is needed. |

The connector only reports such a view. Each input row then holds a failure, so the view's memory can grow until it is repaired. The first version left such a row out of
its group if the column was in the output key, because until then an unknown key had implied a failed input. `check` also withheld the SQL for all other tables.

## A bulk insert into an unmapped table

The WAL sender handles every record, and calls `recv` after each. One run each, with `pg_recvlogical` and no connector:

| 5 million rows | time to write | CPU time of a WAL sender at a `logical_decoding_work_mem` of 64 kB, 512 kB and 4 MB |
| --- | --- | --- |
| `INSERT ... SELECT` | 3.8 s | 5.3, 4.1, 4.6 s |
| `COPY`, which writes a record for each page | 2.0 s | 1.1, 0.8, 0.9 s |

So the sender falls behind an `INSERT` whoever receives. A watermark that bypasses the stream would be wrong, since orders commit meanwhile. Polling the slot through SQL avoids the
`recv`, but decodes the open transaction again on each call. The refusals are P2 at work.

## Which DDL alters a value

`xmin` of a column's catalog row changes with `SET DEFAULT`, and the file with `VACUUM FULL`. Only a rewrite changes both. What a check misses between two
polls, the stream shows: a column's position, an enum label, or a wider replica identity that holds in neither the shape before nor the one after.

| case | detection |
| --- | --- |
| A commit that waits for its standby has changed the publication, renamed a label or detached a partition. | The visible catalog row has an `xmax` that is not aborted. An open transaction looks the same, and refuses the table too. |
| A partition is unlogged, written and logged again. | PostgreSQL allows that when only the parent is published. Any new file of a partition reloads. |
| A new partition. | No reload if its file is still empty after the record that names it. `xmin` cannot tell `PARTITION OF` from create, fill and attach. |
| `publish_via_partition_root`. | Refused: it omits the `TRUNCATE` of a partition. |

Hashing each partition's columns, indexes and children made a heartbeat's query take 8-61 ms with 1,000 partitions. Its `pg_class` row alone takes 2-3 ms.

## Setup

`check` printed `SET NOT NULL` and `CREATE UNIQUE INDEX`, which reject writes that worked, and changed identities on which other publications depend. It now refuses
such tables. It no longer sets `max_slot_wal_keep_size` beside another slot either.

## Testing

`TestRandomStatementsMatchSQL` passed 60 seeds of 150 steps. Nine faults were then inserted one at a time: the patch's version check, tombstones, the repeated
status, the facts of the stream, subtransaction aborts, a partition's file, the LSN rule, stale TOAST sources, and the cache's `minKnownIndex`. The tests
found eight. The stale TOAST source needed a test of its own.

## Results

Commit 35b23f3, on 32 cores: three runs of `TestMigrations -long`, without a violation or a refused read of the mix.

| event | delay of orders | of `pg_recvlogical` | affected keys served after |
| --- | --- | --- | --- |
| none | 12-13 ms | 1-2 ms | 17-21 ms |
| `ADD COLUMN` on 50 rows | 13-18 ms | 0-6 ms | 85-101 ms |
| the same beside an open write transaction | 12-14 ms | 0-2 ms | 81-101 ms |
| `RENAME` of a column that a view reads | 13-17 ms | 1-2 ms | 87-110 ms |
| `ADD VALUE`, `SET STATISTICS`, `SET DEFAULT`, `GRANT` | 13 ms | 0-4 ms | 22-27 ms |
| mapping a new table | 13-28 ms | 2-7 ms | 13-18 ms |
| a row over the size limit | 12-13 ms | 3-9 ms | 20-84 ms |
| a byte that is not UTF-8 | 12-13 ms | 0-7 ms | 16-28 ms |
| 5 million rows into an unmapped table | 1.39, 1.50, 1.63 s | 1.38, 1.57, 1.35 s | 1.4-1.6 s |
| `UPDATE` of 500,000 prices | 0.43, 0.34, 0.58 s | 1.75, 1.60, 1.01 s | 1.7-2.1 s |
| a rewrite of 500,000 rows | 178-235 ms | 150-202 ms | 5.6-5.8 s |

A fourth run, at 5338923, failed: the insert delayed orders by 2.01 s and `pg_recvlogical` by 1.98 s, and 203 of 14,018 reads were refused. No other event caused a refusal.

The generator waits for each of its writes in a replication slot of its own, which lags for about 10 s after the insert. It therefore dropped 8 to 15% of a run's writes.

## Earlier results

Commit 53433ca, PostgreSQL 18 with `fsync` on, on one 32-core AMD EPYC virtual machine that ran nothing else.

`TestMigrations -long` has 1.5 million rows, seven views, three connectors, 2,000 reads/s and 300 writes/s. These are the ranges of six runs, alternately with
two gateways and with none. The checker found no violation in any. The delays are the longest from an order's commit until it was readable, or received.

| event | refused reads of the mix | delay of orders | of `pg_recvlogical` | affected keys served after |
| --- | --- | --- | --- | --- |
| none | 0 | 7-13 ms | 1 ms | 11-21 ms |
| `ADD COLUMN` on 50 rows | 0 | 12-23 ms | 0-3 ms | 73-122 ms |
| the same beside an open write transaction | 0 | 12-21 ms | 0-3 ms | 73-128 ms |
| `ADD VALUE`, `SET STATISTICS`, `SET DEFAULT`, `GRANT` | 0 | 13-16 ms | 0-2 ms | 23-31 ms, never refused |
| mapping a new table | 0 | 12-25 ms | 0-3 ms | 12-18 ms after `config apply` |
| a row over the size limit | 0 | 12-73 ms | 1-54 ms | 0.75-0.84 s for its view, whose stream is reset |
| a byte that is not UTF-8 | 0 | 12-17 ms | 0-4 ms | 13-19 ms, never refused |
| 5 million rows into an unmapped table | 0 in five runs, **18 of 18,425 in one** | 0.17-1.84 s | 0.17-1.87 s | 0.12-1.96 s |
| `UPDATE` of 500,000 prices, with gateways | 0 | **1.00, 1.03, 1.81 s** | 2.25, 1.65, 0.69 s | 3.1-5.7 s for a sum over them |
| the same without gateways | 0 | **1.31, 1.54, 1.56 s** | 1.65, 1.02, 1.70 s | 3.4-4.3 s |
| a rewrite of 500,000 rows | 0 | 165-288 ms | 160-320 ms | 5.5-6.6 s |

The refusals came in the run in which `pg_recvlogical` lagged by 1.87 s, against a budget of 2 s, and that run failed the test. `logical_decoding_work_mem` does not
help: from 64 kB to 64 MB, decoding 2 million such rows through SQL took 0.44-0.69 s of CPU time.

The `UPDATE` misses its target of 1 s, and not only through PostgreSQL. In one trace without gateways, at a load average of 118, the commit was decoded after
0.41 s, the connector built the segment in 0.07 s, its Store took 0.49 s (log 0.17, row cache 0.21, memtable 0.10), the frame reached a cache in 0.36 s,
and the cache applied it in 0.24 s. Each layer receives a whole transaction before it applies it, and applies it before it sends it. Not tried: overlapping these.

`BenchmarkSources` offers 20,000 reads/s of 10 keys and 30,000 changed rows/s, with two synchronous standbys. Three alternating runs of 10 s, all 100% fresh.
The host took CPU time from the third run.

| | PostgreSQL | embedded |
| --- | --- | --- |
| changed rows/s | 30,125, 30,006, 29,778 | 29,995, 29,993, 29,746 |
| cores of one source node | 0.39, 0.40, 0.41 | 0.80, 0.78, 0.45 |
| commit to visible, p50 | 5.9, 5.8, 6.1 ms | 4.8, 5.4, 5.4 ms |
| commit to visible, p99 | 58, 13, 37 ms | 10, 9, 25 ms |
| commit to `pg_recvlogical`, p99 | 69, 3, 6 ms | |
| read of the session's own write, p99 | 21, 14, 21 ms | 8, 7, 20 ms |
| read, p50 | 1.10, 1.18, 1.11 ms | 1.09, 1.07, 4.45 ms |
| read, p99 | 2.8, 3.2, 3.0 ms | 4.2, 2.9, 38.7 ms |

`TestFaults -long` ran once on a busy machine. The checker found no violation in 2.4 million answers. Every read stayed fresh through the four kills, and all were
fresh again within 0.52 s of the end of each outage, and within 1.54 s of the failover.
