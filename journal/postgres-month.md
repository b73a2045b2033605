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

## Second round

At e6e481a9, with 1 M rows on four cores, only the aisles were refused: 84.2% fresh over all events, all of it in the repricing (10.2 s) and the mapping change (11.8 s).
Runs with killed connectors added the new partitions, and one run a single read at the added columns.

| cause | change | gain |
| --- | --- | --- |
| `cluster up` gave the builder one thread, so three views took turns. | It gets up to four. A light one still uses one. Its cost in the mix was not measured. | With the next, the repricing fell from 10.2 to 4.8 s. |
| The cleanup after a mapping change rewrites every row, and a view with joins evaluated each twice. So did `aisle_by_name` in a repricing, although it reads no price. | A row whose read fields have the same text affects no key, and a view with groups does not store it. The comparison is the evaluator's own scan, and replaces two maps for each staged row. | The mapping change fell from 11.8 to 0.26 s. `BenchmarkRepricing`, in which every row matters, took 10.8 instead of 11.6 CPU seconds, from a prefetch of the rows to write. |
| A profile of a staged repricing showed the cleanup competing with the views, which also had to apply it before they were current. The switch built a map of all held keys, and reversed their order before two sorts. | The cleanup runs at 4 MiB/s instead of 96, and the held rows are sorted once. | Not timed alone. The map took 0.6 of the builder's 10.7 CPU seconds. |
| A partition that is written right after its creation reloaded its table: 3.6 s for 71,000 orders and their items, with a budget of 2 s. | [Only that partition is loaded.](#a-new-partition-with-rows) | 65 ms for one of 1,000 rows in its test. |
| A builder refused a fill in the milliseconds for which any DDL outdates a table, while the cache's stream was before or after them. | The cache waits for its next position and asks again, twice, as it does for a page. | One refusal in six runs had this cause. |

Three alternating runs on a 32-core AMD EPYC machine that ran nothing else, with the clusters side by side on separate cores. They ended after the mapping change. A cell has the
time until every view had the event, and the fresh share of the aisles during it.

| | e6e481a9 | now |
| --- | --- | --- |
| 1 M rows, 4 cores: repricing | 12.8, 9.9, 7.7 s; 48, 66, 78% | 6.9, 4.1, 4.6 s; 83, 100, 100% |
| mapping change | 3.2, 8.1, 6.2 s; 100, 81, 90% | 0.03-0.05 s; 99.0, 100, 100% |
| 1 M rows, 8 cores: repricing | 7.5, 5.2, 3.9 s; 78, 97, 100% | 4.1, 2.7, 2.7 s; 100% |
| mapping change | 3.1, 3.5, 2.1 s; 100% | 0.04-0.08 s; 100% |
| 4 M rows, 20 cores: repricing | not run | 16.2, 15.0, 16.3 s; 52, 57, 53% |

The first run on four cores also refused other paths in the repricing: 3 to 17% of each before, and 13 reads now, when `pg_recvlogical` was 2.25 s late. The three refusals in its mapping change were not traced.

On four cores that other work loaded to averages of 50 to 220, a whole month had 97.2% fresh aisles and 99.97% fresh orders, before the last change of the table. With a connector killed in each event it had 94.7% and 100%.
One of the latter's refusals was of a joined view's row that had changed during the rewrite of the stock, as documented. Every key equalled SQL after both, and after one with kills and a staged repricing, which preceded the load of single partitions.

With 150,000 rows, kills and a staged repricing, every key equalled SQL after each event. Its mapping change refused four reads of aisles with "value not fetched" at an age of 333 ms.
Ten runs of that event alone, without the repeated fill, did not show that refusal. A later test gave the same refusal to a read that waited for its floor while the table was outdated. The cache had marked the key as not worth a fill, and cleared that mark only after a wait for the table itself. It now clears it whenever the table becomes current.

### A new partition with rows

| option | outcome |
| --- | --- |
| A new token, with a hint that only some leaves need a scan. Earlier connectors could ignore it. | Wrong. A new token drops the changes of every open transaction on every leaf, and leaves them to the load. |
| **A backlog under the same token, which a counter in the record begins.** | Chosen. The stream lacks only changes of the new leaf, so the load waits only for its writers. A backlog that replaces it reads the whole table, and inherits that wait. It needs a cluster version. |

The owner's function takes no leaf, so a statement still reads the same pages of every leaf, and the connector discards their rows. An attached partition of the usual size thus costs the server a whole scan.
`TestRandomStatementsMatchSQL` got a statement that replaces a partition by one with rows, and passed 24 seeds with partitions.

### What remains

The target is still missed by a repricing. A view spends about 10 µs on each changed row, and its profile is flat: two evaluations take half, the sorted entries a quarter to a third, and
the writes of the rows, the sorts and the collector the rest. Only the evaluations are parallel, so more cores do not help one view. To meet a budget of 5 s at any size, the connectors
would have to stage a transaction while it runs, and a view would have to apply the staged rows to a second version of its groups before the switch. Neither is built.

A larger limit for the rows that change together with DDL was rejected by reasoning. A connector reads each of them before it publishes the commit, so 64 MiB of them would age every table by seconds.
