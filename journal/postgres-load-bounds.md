# What bounds a load from PostgreSQL

Three finds at 681ca51c had a limit in the wrong unit: readers instead of locks, pages instead of bytes, and a
transaction's size instead of a load's progress.

## Locks

A statement through a partitioned table locks every partition and index. Four readers of 3,500 partitions need 28,000
locks, and the default settings guarantee 6,400.

| option | result |
| --- | --- |
| Read each partition by itself | Not built. It alone would work at any count, but the connector and the owner's function have privileges only on the parent. Each present and future partition would need a grant. |
| Fewer readers for each table | It leaves three tables on each of several connectors. |
| Refuse a table above the guaranteed size | The server has spare room, so tables that load today would be refused. |
| Four advisory locks that stand for half of the lock table | Chosen (`lock_share.go`). They are held for one statement, and waiters queue in order. After a minute a waiter continues without them, so that a stalled backend blocks no load. |

## Bytes

The owner's function returns only columns, so a statement cannot measure its rows first.

| option | result |
| --- | --- |
| `FETCH` in batches | Batches that are large enough for small rows bound nothing for large ones. |
| A cancel request from the connector | It needs a connection, and can hit the next statement. |
| A fixed `statement_timeout` | Where planning thousands of partitions takes that long, every statement would shrink to one page. |
| Size by the last statement, with a timeout of twice the expected duration | Chosen (`table_chunks.go`). |
| At least one page of each partition | Built first. A model tester found that 1,024 partitions with documents of 32 kB still blocked SQL. A statement can now read a part of a page, by the offsets of its rows. |

## Transactions during a load

| option | result |
| --- | --- |
| Queue the transaction as a further backlog | Its patches could not tell the rows of earlier patches from later changes, since both have later versions. |
| Apply every transaction as staged rows, up to the 192 MiB of a frame | Built first, and undone. It also ended a reload under a feed above the limit. But a model tester's two consecutive transactions, of 1.4 and 2.6 million rows, then refused 180 reads of another table, and took a replica from 0.26 to 2.8 GB. |
| Do so only after several restarts | A bulk import in large transactions would still refuse other tables, which the limit exists to prevent. |
| Compare only the new values with `max_transaction_size`, and their sum with a frame | Built second. A model tester's small `DELETE` of wide rows then took a replica from 0.3 to 1.0 GB. |
| Give the new and the replaced values that limit each | Chosen (`applyLog`). A recurring feed above the limit still restarts the load. |
