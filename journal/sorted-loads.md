# Loads in key order

**Problem.** `import --rate 0` of 5 M random prices took 45.8 s at f7ede2a7, and the target is 500,000 rows/s up to 150 M rows.
It parsed the file three times, sent one transaction of 2,000 rows at a time, and synced a checkpoint after each: 15 ms a transaction.

## Roofline
Microseconds of processor time for each row of 27 bytes, with one member, one replica and one cache on four cores of a busy machine. One run each,
of 5 M and of 15 M rows. 500,000 rows/s on four cores allow 8.

| | importer | cache | member | replica | sum |
| --- | --- | --- | --- | --- | --- |
| f7ede2a7 | 6.1 | 1.1 | 4.3 | 2.6 | 14.1 |
| sorted, in chains, with dense tables | 2.2 | 0.7 | 2.5 | 1.4 | 6.8 |

The disk is far from its limit at that rate: a member writes 90 B a row, and a replica 49 B, against 179 and 50 before.

## Options
| option | result |
| --- | --- |
| Send table files through Raft, and ingest them on each store | Not built. Every cache, builder and watcher needs each change anyway, so it needs a second stream format and a cluster version. It would save the memtable and the flush, about 1 us a store. |
| Pipeline one chain of markers | Impossible: a condition needs the commit index of the previous transaction. |
| **Sort in the importer, and use up to 32 chains** | Kept. Sorting leaves one row for each key, so the order of the transactions no longer matters. The sorter is the one of PostgreSQL's loads. No message or stored format changes. |
| A fixed window of 32 | Rejected by reasoning: at the bulk lane's lowest rate that is a queue of 3 s, and transactions expire after 1.4 s. The window halves at a latency of 500 ms. |
| Value separation | Not tried again. It gained nothing with rows of 1 KB ([storage-engine.md](storage-engine.md)), and these are far smaller. |

The cost: an import no longer commits in file order, needs temporary disk space, and leaves up to 32 markers when it is killed.

## Each change
Only the first two rows were timed as rates. The others are from profiles on the busy machine, which varied by a factor of two.

| change | before | after |
| --- | --- | --- |
| One pass instead of two, a compiled key template, and a search for quotes by blocks; the check, with the sort | 649,000 rows/s | 1,390,000 |
| Chains, sorted rows and dense tables together; the commits | 131,000 rows/s | 535,000 |
| The leader's history of bulk keys in a prefetched table, instead of a Go map | 19% of a member | 10% |
| A flush sorts by digits of 7 bytes, instead of comparing keys | 16% of a member | 7% |

A sorted feed alone does not spare compactions. Each flush also has the position key and the markers, so its table overlapped every row before the feed's.
A flush now starts a new table where its rows become dense relative to the stored ones, and Pebble ingests that below level 0.
I expected that to suffice, but `TestSortedFeedBypassesLevelZero` still found 88% in level 0: one table of the base level spanned the gap. `IngestSplit` cuts that table.

## Results
[The figures](../docs/evidence/performance.md#loads-and-rebuilds) are single runs, of which several shared one disk.

- `scripts/measure-load FRESHPATH 2000000 --sources 1`, alternating on four cores of the busy machine. The import took 14.8, 32.1 and 22.3 s before, and 6.3, 9.1 and 7.0 s after.
  The restore, with the cluster's start, took 10.5, 18.0 and 19.3 s before, and 7.6, 11.9 and 9.2 s after.
- With three regions 30 to 80 ms apart on those cores, an import of 1.5 M rows took 37.3 s before and 6.7 s after, in one run each.
- 150 M rows on four cores of the busy machine, with one member: 364,000 rows/s with the check, and 504,000 for the commits, of which the first 5 M had 362,000 and the last 401,000.
- Transactions of a client in random key order were never as slow as the import. With 12 in flight, f7ede2a7 commits 685,000 to 906,000 rows/s for its first 29 M rows on 8 idle cores.
  The new code had 574,000 to 723,000 at the same time, on 12 other cores with more threads. I did not find why. Alternating on the same four cores, the old code had 295,000 and 323,000, and the new 308,000 and 365,000.
- Such a feed is still rewritten by compactions, which slow it to 229,000 rows/s in its worst 5 M.

## Not done
- A snapshot already became sorted tables. One goroutine scans and one writes, which limits a rebuild to about 3 M small rows a second. Ranges of keys in parallel would be next.
- A PostgreSQL table's reload shares the faster sorter, and was not timed again. Its rows travel through the database's WAL, at 8 MiB/s at most, so that every connector applies them
  at one index. Ingesting tables needs another way to agree on that index.
