# Complete partitions

## The problem
A cache knew single keys only. In the fleet shape 7% of keys missed, so 45% of requests waited for a fill, and fills
were a fifth of the time of caches and replicas. A prototype that held all rows gained 1.4 to 1.8 times, but needed four
times the mix's memory.

## The unit: a key prefix, not a slot
The first design made a partition the rows of one table in one slot. A replica stores rows in key order, so it would have
to visit every hash tag of the table to find those of a slot, and every row where keys have no tag. A partition is
therefore the keys that are equal through their hash tag, such as `price:{s12}`. That is one range of a replica, a hit
needs no CRC, and a range read lies within one. Keys without a tag stay single.

A replica's memtables are hash tables, so a scan of a prefix would read all their changes. Each change is therefore also
linked into a chain of its slot, at 4 bytes.

## The store
| option | why not |
| --- | --- |
| The entry table, with a flag against eviction | 36 bytes of overhead and the whole key: prices, stock and orders would take all of the mix's memory. Its lookups can also miss a resident key. |
| Byte slices on the Go heap | The collector's headroom would double them. |
| Sorted pages | Ordered for free, but a lookup is a dozen dependent comparisons. Only ranges and copies need the order, and they sort on demand. |
| One mapping for each partition | 262,000 partitions of a page exceed the kernel's limit of mappings. |

A partition is one region of address space with a hash index of 4-byte slots, and records with a 12-byte header. Only
written pages are resident, so the accounting is exact. In the mix it takes 79 bytes a row, and the three tables take 14
of a cache's 20 MiB. A sequence lock covers the whole partition, so a reader gets a row, an absence or no result, and no
result is looked up again under the lock.

A delete leaves a tombstone. With one index of the last delete for the whole partition, every delete would raise the
floor of each session that reads any absent key. Two cases can give false absences:

- A compaction inside a transaction must keep that transaction's tombstones. Otherwise the absence of a key that the
  transaction has yet to add is valid at its index.
- The join skipped a change whose value the window had released, since a later change follows. If that one was a delete,
  it found no row and left no tombstone. The model test found this.

A compaction moves the start of every absence to its newest dropped tombstone. A model-labelled test found that this
refused snapshots across caches while one lagged. A pinned read now takes the absence back as far as the window shows no
change of the key. A longer lag still refused it, because a second round only asked the lagging cache to advance.
The absence is now first asked for at the lagging index, and a history of the last 28,000 deletes by key hash covers what
the window has discarded. That history alone changed nothing. Keeping tombstones longer would have cost the partitions' memory.

## The choice
Reads for each byte, the first idea, is wrong under skew: most reads go to a few keys, which single entries serve as
well. Misses for each byte is wrong too, because a partition whose keys are nearly all resident has few misses and costs
nothing more, and a complete one has none to measure. The measure is the number of *distinct* keys that are read within
the time in which an entry pays for its memory. A sketch of 128 bytes gives that for both kinds of partition. Time is
counted in misses, so an idle period changes nothing. A cache learns a partition's size by asking for it with a limit.

This is a replay of the mix on one cache's real store: 25 stores of 2,500 items, requests 200,000 to 400,000. Each cell
is the percentage of requests that wait for a fill, and the missed keys for each request.

| memory, MiB (of 80) | single keys | load at a score of 1/2 | **1/3** | 1/4 | 1/8 |
| --- | --- | --- | --- | --- | --- |
| 4 | 87, 3.6 | 84, 3.6 | 79, 4.0 | 73, 4.1 | 72, 4.8 |
| 8 | 78, 2.4 | 50, 2.2 | 44, 2.1 | 40, 2.4 | 40, 2.5 |
| 20 | 45, 0.89 | 9, 0.29 | 9, 0.29 | 9, 0.33 | 8, 0.40 |
| 20, requests 30,000 to 60,000 | 70, 1.75 | 18, 0.62 | 10, 0.44 | 9, 0.42 | 9, 0.44 |
| 40 | 22, 0.34 | 5, 0.14 | 5, 0.17 | 5, 0.17 | 4, 0.16 |
| 20, hot stores that move every 50,000 requests | 78, 2.7 | 37, 1.9 | 31, 1.7 | 30, 1.7 | 37, 2.0 |

A third converges twice as fast as a half. Lower values miss more keys where memory is scarce.

## The gain
Both sides are the same commit, one with the choice turned off. They ran side by side on two cores each of a busy machine:
one region, 8,000 requests/s from 20 clients, 200,000 keys. The figure is the processor time of caches and replica, with
partitions divided by without. The first run had a score of a half, and the cores the other way round.

| workload | first run | second run |
| --- | --- | --- |
| The mix, memory for 5% of the data | 1.02 | 1.01 |
| 10% | 1.01 | 0.91 |
| 25% | 0.88 | 0.70 |
| 50% | 0.84 | 0.74 |
| 100% | 0.83 | 0.66 |
| 5%, one client at 16,000/s | | 1.03 and 0.98 |
| 200 stores of Zipf popularity | 0.82 | 0.74 |
| 10 hot stores of 100, moving every 4 s | 0.92 | 0.84 |
| One store, too large to be complete | 0.99 | 1.04 |
| No hash tags | 1.01 | 1.01 |
| A hash tag for each key | 0.97 | 0.96 |

Entries and partitions stayed within `max_memory` in each. `scripts/measure-fleet-shape . 10000 500` on four cores took
1.7, 1.5, 1.5 and 1.7 server cores without partitions, and 1.1, 1.1, 1.4, 1.1 and 1.4 with them. One more run without
them overloaded the machine and gave no figure. In the runs of 1.7 and the last of 1.4, stalls sent reads to other regions.

Clients send a slot to its owner, and spread only one above an eighth of the reads. That is required: a cache has memory
for its half of the shard only.

## The cost
A hit in a partition is slower than one in the entry table. It first finds the partition, and its memory has no huge
pages, because regions are sparse. `BenchmarkLookup` takes 1.4 to 1.9 times as long for ten keys, of which huge pages
would save a fifth. The worst case is pipelined `GET`s of random rows of 500 partitions, all of which fit as entries too:

| step | time of the cache, against entries |
| --- | --- |
| Prefixes identified by two words, and each step taken for all keys before the next | 1.10 to 1.21 |
| Prefetch the mean record instead of 108 bytes | 1.09 to 1.27, but the copy fell from 6.3% of the profile to 1.6% |
| Eight buckets for each partition | 1.01 to 1.20 |

A tighter prefetch loop alone gained nothing. Dense regions in huge pages would be next.

## What is left of fills
The remaining 9% of requests read recommendations, and take about a quarter of the time of caches and replica. Their keys
miss a third of the time, so nearly each such request waits, and by estimate a third more memory would not change that. Holding a fill
for 1 ms would halve the calls at 20,000 requests/s. That was rejected on paper, because it adds 1 ms to the p99.
