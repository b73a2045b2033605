# An ordinary month on PostgreSQL

## Problem

The [online changes](postgres-online-changes.md) were measured one at a time, on a table without views. The target is 99.99% fresh reads through a month's events on a
storefront of 10 M rows, after which every key equals SQL. All finds below are model-labelled.

## The scenario

`TestMonth` maps ten tables with eight views, three of which list each aisle's prices. A fifth of the rows are prices. Each of the storefront's six paths gets 50 requests/s,
and it has 30 writes/s. Each request but those of the recommendations includes a built view, and counts by its worst key. The Betterfield mix runs beside it, with 300 reads/s and 60 writes/s.

| option | outcome |
| --- | --- |
| Let the history checker judge the storefront. | Not built. It needs the commit index and the keys of every write, which bulk SQL and DDL do not give. |
| **The checker judges the mix, and SQL judges the storefront's keys after the events.** | Chosen. During an event, only the repricing's atomicity is checked on the storefront, and not its ages. |
| Fail on a refusal. | The test would end at the repricing, before it has compared a key. It prints the shares instead. |

## Results

PostgreSQL 18.6 without `fsync`, with two synchronous standbys, two connectors, and one replica, builder and cache. All of them and the load share four cores, and the files are in
memory. `cluster up` gives each node one scheduler thread there. These are single runs. A and B are noisy, since other work loaded the machine to averages of 20 to 180.

| run | rows | a connector killed in each event | threads of a node | keys that equal SQL | checker |
| --- | --- | --- | --- | --- | --- |
| A | 5 M | no | 1 | all 5,563,671 | passed |
| B | 1 M | yes | 1 | all 1,125,685 | passed |
| C | 1 M | yes | 3 | all 1,125,199 | passed |

A run of 80,000 keys also compared them after each event, and refused no read. One of 10 M rows filled the disk during its first load, and was not repeated.

The table has the time from the event's end until every table and view had it, and the fresh share of the worst path. An event is measured from 1 s before until 2 s after that, so the shares are not those of a month.

| event | A | B | C |
| --- | --- | --- | --- |
| one `UPDATE` of all prices | 186 s, 8.9% | 9.7 s, 65.9% | 6.4 s, 85.7% |
| added columns; an index, a default and an enum label | 0.1 s, 100% | 0.1 s, 100% | 0.1 s, 100% |
| a rewrite of the stock | 2.7 s, 60.0% | 0.9 s, 99.2% | 0.9 s, 99.1% |
| new partitions | 0.1 s, 100% | 0.1 s, 100% | 3.5 s, 73.8% |
| dropped partitions, with a twentieth of the orders | 2.6 s, 85.6% | 0.3 s, 100% | 0.3 s, 100% |
| a column added to the prices' mapping | 162 s, 14.2% | 17.1 s, 45.4% | 7.5 s, 99.8% |
| a view change, with the time of `config apply` | 42 s, 70.8% | 9.0 s, 85.7% | 7.1 s, 100% |
| a standby's restart; a rotated password; a failover | 0.3 s, 100% | 0.4 s, 100% | 0.4 s, 100% |

| path, over all events | A | B | C |
| --- | --- | --- | --- |
| aisles | 25.9% | 79.6% | 97.7% |
| orders | 48.8% | 100% | 97.7% |
| prices | 45.7% | 99.5% | 100% |
| catalog | 75.1% | 99.5% | 100% |
| stock, recommendations | 99.4-99.5% | 100% | 100% |
| the mix's base tables | 99.2-99.6% | 100% | 100% |
| the mix's built views | 73.7-77.7% | 98.5-100% | 100% |

The target is missed. PostgreSQL's own decoding was longest in the repricing: a commit reached `pg_recvlogical` within 1.81 s in A, 0.90 s in B and 0.84 s in C, and a cache within 2.33, 1.35 and 1.16 s.
So it came near a budget only in A, that of 2 s, and explains few of the refusals.

## Causes

- **Views take far longer than their table.** In A the 1.06 M prices were staged in 11 s, and the last aisle view had them after 186 s. That is 19 times as long as in B, for five times the rows.
- **A mapping change ages views that do not read the new column**, about as long as a repricing does.
- **A builder with one thread refuses the reads of unrelated views** while it applies or builds a large one. With three threads, in C, it refused none.
- The rewrite in A refused about a quarter of the reads of most paths as overloaded, also those of base tables. The cause was not examined.
- A view is refused for a moment when a column that it reads gets another type, as documented.
- In C the new partition reloaded the order items, whose path has a budget of 2 s. The scenario writes to it at once, and a partition that has rows when a connector first sees it reloads its table.
- In A the dropped partitions aged `orders_of` to 2.6 s, with a budget of 2 s.
- During the view change in A, some reads of the changed view were refused with "the cache is stopping or changing its settings".

## Not done

- A run of 10 M rows, one with 16 cores, and one with connectors killed at a size whose repricing is staged, from about 3 M rows.
- Skip the evaluation of a staged row whose members that a view reads are unchanged. That should remove most of the cost of a mapping change.
