# Compressed partitions, and the cost of a hit

## Problem
Lookups and computed rows took 21 to 22% of a cache in the mix, and 11 to 15% with many TLS clients. That was equal in 681ca51c (22.9%) and e6f21947 (22.4%), so the bug fixes
had cost nothing here. The profile is flat: a key takes about 1,750 instructions from its decoding to its answer, and the largest function, the prefetch, has 3.8%.
The limit is 0.3 µs a key ([hit-path](hit-path.md)), and the mix's cache spent about 0.45 µs on each lookup.

Fills cost more than hits: a fifth of a cache and nearly all of its replica's time at a low write rate, for an eighth of the requests. A cache of [the fleet](full-fleet.md) has 1.6 MB for about 20 stores.
Their three JSON tables took 1.27 MB of that, and from 26 stores on they did not fit.

## Method
Clusters of one region ran side by side on four cores of a machine whose load average was 30 to 70. CPU times there vary by about 5% between equal runs, so the counts are the better evidence.
Instructions are from `valgrind --tool=cachegrind` on `BenchmarkPartitionRequest`, whose rows were then compressed.

## A template for each partition
Member names and punctuation are about half of the mix's JSON values. A partition stores them once, as a list of segments, and each row has only the gaps between them.
A value that lacks a segment marks it as absent, so any value is stored without loss. Each load and compaction selects the template from 16 sampled rows.

| option | outcome |
| --- | --- |
| **Segments and gaps** | Chosen. 78 to 52 bytes a row. Expanding a row takes 200 instructions, 1.7% of a cache in the mix. |
| A symbol table, as in FSST | Not built. By estimate it saves 2 bytes more, but its 2 KB for each table would be cold after each sleep. |
| A header of 8 bytes in place of 12 | Not built. The fleet's partitions would still round up to 3 or 4 pages. |
| Sampling the first rows | Wrong: they are the least recently written, so a compaction kept the template of an earlier schema. It now samples in hash order. |

| two caches, without and with it | partitions, MB | fill calls in 8 s | fetched keys | µs a request, caches and replica |
| --- | --- | --- | --- | --- |
| 1.6 MB, 30 stores each, one run | 1.53 for 77, 1.23 for all 90 | 4,877, 2,718 | 43,493, 14,502 | 89.9, 78.7 |
| 1.6 MB, 20 stores each, one run | 1.27, 1.18 with two more | 2,813, 2,551 | 14,117, 12,561 | 88.4, 85.4 |

Two earlier runs of the second row, beside a compilation, showed no gain: 91.0 and 93.3 µs, then 85.1 and 83.2.
A row of 30 members would take an estimated 1,400 instructions to expand, so a cache compresses only once it has used half of its memory. It then copies the earlier partitions, 2 MiB in each round
of the policy and before each load. The tables of this file were measured before that condition, on full caches.
Transfers, the partition file and `PartitionInfo.ByteCount` keep the uncompressed form and size, so no format has changed. A client's replicas are not compressed.

## Eviction by the cost of a miss
A read of a view has one key, so its miss pays for a whole call to a builder. Such calls were 18% of a small cache's fills, for 4% of its missed keys. An entry of a dataset that rarely misses
now counts as a sixteenth of its size, within a quarter of the table. An unread record below half the mean size survives an eviction with a probability that grows as it shrinks.

This is a replay of the mix's recommendations and views on the real table. Each cell is fill calls for 100 reads of recommendations, and the percentage of their keys that miss.

| table | before | **after** | with the geometric mean as the reference size |
| --- | --- | --- | --- |
| 0.4 MB, 20 stores of 250 | 102.6, 45.8 | 98.7, 47.1 | 98.2, 45.3 |
| 0.8 MB | 96.1, 31.1 | 91.4, 31.8 | 90.5, 30.0 |
| 11 MB, 25 stores of 2,500 | 85.4, 21.9 | 82.8, 20.7 | 83.4, 21.3 |
| 22 MB, 50 stores of 2,500, early | 90.2, 26.2 | 89.7, 25.8 | 89.9, 26.5 |

Weights of 8 and 32, and a small queue of 5%, changed the calls by about one or less. The best fixed set of keys would miss 21% at 0.8 MB.

## Both together
| without, with | fill calls | fetched keys | µs a request, caches and replica |
| --- | --- | --- | --- |
| Ten caches of 1.6 MB, 200 stores | 8,652, 7,484 | 4.5%, 3.8% | 80.6, 80.1 |
| | 8,400, 7,507 | 5.3%, 4.4% | 84.4, 84.8 |
| The fleet shape's data, 100 clients | 2,853, 2,565 | 19,392, 17,001 | 76.1, 73.5 |
| | 2,754, 2,159 | 14,688, 11,704 | 83.4, 82.9 |
| | 2,742, 2,619 | 19,892, 16,289 | 83.6, 82.7 |

So a cache that held its partitions before sends about an eighth fewer fills, and saves 0 to 3% of the time on loopback. Seven further pairs saturated the four cores, and resolve nothing:
the new side took 0.88, 1.01, 1.07 and 1.11 times as long in the fleet shape with 700 clients, and 0.88 to 0.99 times in the mix.

## Smaller changes
| change | gain by itself |
| --- | --- |
| A row is expanded without bounds checks | 420 to 200 instructions a key |
| One-byte integers, and the repeated floor and definition of a key, are decoded without a loop | 310 to 170 instructions a key |
| A key is compared with the previous prefix in two words | 118 to about 65 instructions a key |
| All three | 21,700 to 17,400 instructions for a request of prices, and 75,900 to 67,100 for cards. That repays the expansion. |
| The keys of a computed view are not looked up in the table | `Table.Locate` fell from 0.9% to 0.6% of a cache in the mix. |
| No partition file is written that the commits would outdate within a second | At 8,000 commits/s, 0.33% to 0.09% of a cache of 1.6 MB, in one run |

## What failed
- **Dense regions in huge pages**, as a bound that never freed memory. The prefetch fell from 3.2% to 2.3% of a cache, and the whole lookup kept its 20%.
- **Keeping a partition down to a score of 1/12.** Small caches load and drop a partition of recommendations every 7 s or so. That ended, with equal calls and 14% more fetched keys.

## What stands in the way
- A request of ten recommendations waits if any key misses. With 40% fewer missed keys, the waiting requests fall only from 93% to 85%.
- A third of a lookup is four dependent misses of the processor's caches. A loop for one partition that bypasses the general checks would save an estimated 2% of a cache, for a second implementation of labels.
- Validating the inputs of cards takes 1% of a cache. A flag in each record could replace it, but every write would have to validate.
- At 30,000 commits/s, the partition file of a cache of 40 MiB takes 1.4 to 3.6% of its time, and is usable for 4 of every 10 s.
