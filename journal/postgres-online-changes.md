# DDL and large transactions without a refusal

## Problem

A [reload](postgres-table-isolation.md) refused its table on every policy, and ran at 8 MiB/s. An `ADD COLUMN`, a dropped partition and a transaction
above `max_transaction_size` each caused one. All finds and reviews below are model-labelled.

Two constraints shaped everything. Connectors must publish the same changes of rows, although each notices DDL at another commit. And every layer
applies a transaction from one piece of memory.

## A transaction of any size

| option | outcome |
| --- | --- |
| Raise the limit to 192 MiB. | A million prices were visible 2.2 s after the commit, but delayed orders by 1.6 s of their 2 s. It bounds nothing. Still available as a setting. |
| Send a transaction in parts, which each layer spools and applies at the end. | Not built. It changes every sink and the log's format, and other tables wait for each hop in turn. |
| Apply parts in place, and refuse mixed reads. | Not built. A cart of 40 prices, and every aggregate, would be refused throughout. |
| Reset every subscriber to a snapshot. | Not built. Its cost is that of all tables. |
| **Staged rows.** | Chosen. An ordinary change holds the previous and the next value, and one status row switches them all, as a transaction record does for write intents. |

No frame, log or gateway changed. A staged row is a row failure to a reader that does not know it, so an omission refuses a key and gives no wrong answer.
The same mechanism serves reloads. The cost is a second pass that removes the previous values, and that the table itself is late: it is staged after its commit.

Each connector keeps the decoded transaction, in memory up to 544 MiB and then in a file, and one sends it through the WAL as patches. To apply it from each
connector's own copy would need a slot that waits for the end, and a replay that repeats the pacing. With patches, a connector without the copy reads the table instead.

A builder holds the next values back, and applies them at the switch. After a restart, or beyond 64 MiB, it takes a snapshot there. Always doing that would
have rebuilt a large view for the reload of a table of 50 rows that it joins.

## The last true as-of

The status row names the last index that its connector published before it noticed the DDL. Rows that have not changed since are answered as of that index.

The first version lost the busiest keys. Between the DDL and its record, some 30 ms, all connectors overwrite rows, and writers that have queued behind the
`ALTER` commit just then. Those keys, their aggregates and all absent view rows were refused for the whole load.

| option | outcome |
| --- | --- |
| A connector stages those changes once it has noticed. | Connectors would differ, and a subscriber that changes between them would miss rows. |
| Start staging while a rewrite holds its lock. | It misses instant DDL, and harmless DDL in a long transaction would cause a load. |
| **A connector that has noticed keeps the overwritten rows, and the first patch with those restores them.** | Chosen. It is limited to 4 MiB. |

A claim that no row has changed is made only while all changes are staged. Otherwise another connector could change a row without a new status.
Caches stamp these answers with a watermark up to 150 ms earlier, because connectors state different indexes, and a session must not get a floor between them.

## An added column

| option | outcome |
| --- | --- |
| Keep the recorded columns until the next `config apply`. | Ten lines. A value would no longer equal `to_jsonb`, and two clusters with one file would differ. |
| Rewrite all rows from the connector's Store. | The table would still age for a time that grows with it. |
| **The status row holds the column's missing value, which readers append.** | Chosen. It is what PostgreSQL does. A hit on a row that a cache had before costs an allocation. |

A migration often writes the column in the same transaction. So the decoder converts columns that its shape lacks, by their type in the stream. A value of a type that is
not built in needs the record, and causes a reload if it precedes that.

## A removed partition

| option | outcome |
| --- | --- |
| Evaluate its bounds for each key. | A scan of the table, and our own copy of hash partitioning and collations. |
| **A private index of each leaf's keys.** | Chosen. It costs the connectors one more key for each row. |

Three further cases needed a rule. A `DROP` that a heartbeat saw before its commit used to block the table, and so reload it; it now only suspends it. A default partition can
take a key over before the record. And `DETACH CONCURRENTLY` lets a writer commit after the record, whose changes only some connectors have converted. The last two reload.

`ALTER cents SET DEFAULT 0` beside a rewrite for another column still reloads. The same statement with `ALTER cents TYPE integer USING cents + 1` added leaves the same
catalog rows, versions and files, so only the rows can tell. That reload finds no difference, and took 3.1 s instead of 5.3 s.

## Results

PostgreSQL 18.6 without `fsync`, one connector, replica and cache, all on four cores of a machine with a load average of 30 to 60. The prices have five columns and about
115 bytes, a budget of 5 s and the policy `degrade`. An order is updated, and it and a price are read, every 20 ms. `pg_recvlogical` follows the same publication.
The first three rows are three alternating runs against 1a07d86e, and the others single ones.

| one million prices | before | now |
| --- | --- | --- |
| one `UPDATE` of all: visible after its commit | 19.0-20.7 s, refused | 4.3-5.7 s, no refusal |
| the longest delay of orders, and that in `pg_recvlogical` | 0.47-1.61 s, 0.22-0.24 s | 0.26-0.72 s, 0.14-0.24 s |
| a rewrite of all, after that `UPDATE` | 18.8-19.1 s, refused | 6.5-8.6 s, no refusal |
| WAL of either load | 132-135 MB | 4 MB |
| `ADD COLUMN` | 21.4 s, refused | 0.04 s |
| `DROP` of a partition with a twentieth of the rows | 4.9 s, refused | 0.14 s |
| first start, in the three runs | 5.4-6.6 s | 3.1-3.5 s |

With five million rows, the `UPDATE` took 26 s and was visible 32 s later. Orders were at most 0.64 s late (0.21 s in `pg_recvlogical`), and no read was refused. The peak
resident sizes were 1.4 GB for the connector, 0.6 GB for the replica and 0.2 GB for the cache. Dropping 250,000 rows delayed orders by 0.64 s.

Each step, for a rewrite of a million rows as a cluster's first event, in single runs on that noisy machine:

| step | visible after |
| --- | --- |
| 1a07d86e | 18.8-19.5 s |
| Staging, four readers, an external sort in place of a temporary Store, and compressed patches at up to 96 MiB/s. These were only run together. | 8.3, 12.1 s |
| One iterator for a patch's stored rows, in place of point reads that filled the row cache. An earlier request for the acknowledgement, and a faster JSON encoder. | 5.1 s |
| Patches and staged rows as a delta of a shared prefix and suffix. The WAL fell from 21 to 4 MB. | 4.6, 4.8 s |
| Four goroutines for those iterators. | 3.9, 4.9 s |

That is four to five times as fast, and misses the target of ten. The three nodes spend 9.4 s of CPU time on it, and PostgreSQL about 2 s by estimate, so four cores need about 3 s.
A later load is slower, because it reads and compacts the two versions that each earlier one has left in level 0.

`COPY` was not used. A load reads through the owner's function, whose cursor `COPY` cannot take, and reading was about a fifth of the time.

## Not done

- Stage a transaction while it runs. Its row locks keep other writers off those keys, so the table could stay current until the commit. A path without `degrade` is refused
  now if the staging outlasts its budget.
- Load only the partition that was attached, truncated or rewritten. The leaf index has its earlier keys. An attached one [now is](postgres-month.md#a-new-partition-with-rows).

## Tests

`TestRandomStatementsMatchSQL` now also compares the outdated rows at each commit with those of the last valid index, and passed 40 seeds. A quarter of them have a limit of
48 KiB, and a quarter the earlier cluster version. Seven faults were inserted one at a time, and the tests found six. The seventh needed a domain over `integer` instead of `text`.

## The result of each event

| event | result |
| --- | --- |
| unchanged TOAST values, key updates, `TRUNCATE` | Applied in their transaction. |
| a transaction up to `max_transaction_size` | It is received and converted while it runs. Later commits follow it. |
| a larger one | Its changes of that table are staged, and other tables do not wait for them. The table is reloaded instead if the transaction has a `TRUNCATE`, an unchanged TOAST value or, past 544 MiB, a rollback to a savepoint, if the table is loading already, or if no connector that decoded it still runs. |
| DDL that alters no value: defaults, statistics, grants, constraints, indexes, a wider `varchar` or `text`, `ADD VALUE`, `VACUUM FULL`, an empty new partition, columns outside `columns` | Nothing. |
| `ADD COLUMN` without a rewrite, with `columns` omitted | Every row has the column at once, and nothing is loaded. A view that copies whole rows is rebuilt, and ages meanwhile. |
| a partition that is dropped or detached | Its keys are deleted in one transaction, which is staged above `max_transaction_size`. |
| a mapped column that is dropped, renamed or rewritten; a renamed enum label; a replaced table, also through `search_path` | The table is reloaded. |
| a partition that has rows when a connector first sees it | The table is outdated while only that partition is loaded. It is reloaded instead if it is loading already. |
| a partition that is truncated or rewritten | The table is reloaded. |
| other `columns` or another `value` in a mapping | The new mapping is loaded beside the earlier one, which stays current until the new one takes over at one index. A view that does not fit the earlier one is refused until then. During that load, a staged transaction ages the table, and a further mapping, a new partition or DDL that alters a value refuses it. |
| a new mapping, or one with another `from` or `key` | The table and its views are refused with `row_failed` until it is loaded. So map a new table before the change that joins it in a served view. |
| a table breaks a rule, leaves the publication, or loses a column that the mapping names | The table is blocked until the schema or the configuration is repaired, and is then reloaded. |
| a column that a view names is dropped, or gets another type or collation | The view and those above it are refused from that commit on, and rebuilt with the new types. One that no longer compiles stays blocked, until the schema or the view is repaired. Other columns affect no view. |
| a value above 4 MiB, a key above 4 KiB, or a JSON field that is not valid text | That key, and the view rows that depend on it, are refused until the row is repaired. |

| a read of an outdated table | result |
| --- | --- |
| with a later floor, also one from another table of the path | It waits until the table is 1 s old, which covers DDL without a reload, and is then refused with `floor_not_reached`. |
| of a view's row whose other tables have changed it since | `row_failed` |
| of a view, once its builders and the cache have restarted | It has no age, and is refused. |

For a reload, one connector reads the table on up to four connections, in short statements beside the stream, and sends the rows that differ through
the WAL. It waits only for open transactions that have written to that table, and gives way to DDL after 100 ms. If its host fails, another connector takes over within about 20 s. Caches keep their entries, and
unchanged rows keep their versions. A staged row takes up to twice its space, until a second pass has removed the previous value, at 4 MiB/s.

- After DDL on a mapped table, all tables age while a connector inspects it: about eight round trips, and 0.4 s with 4,000 partitions. An inspection must end within 3 s.
  A table whose description exceeds 3.5 MiB, at 83 bytes for each partition, is blocked.
- Some DDL that alters no value leaves the same traces as DDL that does, and so ages its table for a reload: a change of a mapped column's properties together with a rewrite
  of the table, and row changes under an identity that is wider than the key while its unique index is replaced. So does a new enum label if the connector cannot exclude an earlier name:
  its role may not call `currtid2`, or `pg_enum` has over 512 pages that are not full. `VACUUM FULL pg_enum` fills them. All tables age by about 1 ms for each such page after an `ADD VALUE`.
  A load starts again if it meets a label that was added meanwhile.

- If a `from` has no schema, the `RESET` of the last `search_path` of the role and the database makes all connectors reconnect at once, as after a restart of the database.
