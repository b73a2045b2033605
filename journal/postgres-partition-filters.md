# Detect a partition's dropped row filter by its index entry

A filter that was added to a partition and dropped between two inspections [hid changes](bugs/reverted-partition-filter-hides-rows.md), and left no visible catalog row.

| option | result |
| --- | --- |
| `publish_via_partition_root` | Not built. It ignores a partition's filter, but a mapped partition then has the same hole through its parent, and a parent and its partition cannot both be mapped. Changes would no longer name their partition, and each installation would need a snapshot. |
| A membership for each partition | Not built. The connector would have to run DDL, and a detached partition would stay published, which can fail the application's updates. |
| Two publications, or an event trigger | Rejected earlier, as the bug's entry describes. |
| **Count the deleted row's index entry** | Chosen. It needs no SQL and no privilege, so it covers existing installations. |

The WAL sender applies the filter by reading that very row, so the slot keeps it until the hidden changes are confirmed. `pg_stat_get_xact_tuples_returned` counts index entries
before the visibility check (`index_getnext_tid`). An earlier attempt failed because a count stays the same when one entry is vacuumed and another is added. A binary search
on the OID index now finds the highest invisible OID too. An uncommitted membership blocks the table, because its entry precedes its effect.
The scan that removes an entry still counts it, which would reload the table a second time, so entries are counted twice.

The cost is a dependence on `track_counts`, which is checked, and on index scans, which are forced. Mean time of a heartbeat, in three alternating runs on four cores of a busy machine.
It includes the [comparison of session settings](postgres-floors-and-sessions.md), which was not timed alone:

| partitions | cd0fa5f | now | now, with a deleted membership |
| --- | --- | --- | --- |
| 2 | 1.9-2.1 ms | 2.5-3.3 ms | 2.5-3.5 ms |
| 1,000 | 5.5-8.1 ms | 7.5-10.6 ms | 7.2-10.2 ms |

Table records have format version 3 for the new field. Version 2 opens without a reload.
