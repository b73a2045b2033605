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

A view that reads a missing field blocks its whole input table. Refusing only the view would need a cache to know the status when it starts, since
it computes `card` from base entries.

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
