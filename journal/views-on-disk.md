# Views on disk

## Problem
A builder held every view in memory, at 90 to 190 B a key, and dropped one that did not fit. A restart loaded and regrouped all of it: 26 s at 40 M keys.
An ordered view holds a row for each input row, so an order history alone outgrows any host.

## Options
| option | outcome |
| --- | --- |
| Every view in Pebble. | Not chosen. A change needs two to four point reads, and a cold `Get` costs 14 µs here. A failing disk would also age small views. |
| Pebble's own batches and memtable for large views. | Not built. It needs a second copy of the handling of disk errors, corruption and compaction debt that `store/storage` has. |
| **Large views in `store/storage`, below their present hash tables and sorted maps.** | Chosen. Those tables then hold only the writes of the last 200 ms or 8 MiB. The store's log has every derived row, so a restart evaluates nothing. |
| A B-tree of leaves as rows. | Not built. It has no tombstones, but writes 1 KiB for each entry. |

Checkpoints remain for views in memory, since the store would cost them what the table below shows. Their log is now cut at 32 MiB, which took the restart of a view of 1 M rows
from 2.8 to 1.8 s (`aisle_stock`) and from 7.0 to 3.0 s (`best_sellers`), for about 7% more CPU time at that size. A view moves at a random size from 224 to 280 MiB, so that its
copies do not pause together. I first chose half of that, but a join of 1 M rows would then pay the disk's price in each fan-out.

## What the design needed
- **The first entries of each large top-k, min and max stay in memory.** Those are deleted most often, and a scan of the store would pass all their tombstones on each change.
- **A load writes without reading**, and a stage below another view emits its groups at the end, from its table. It used to keep a map of all of them.
- **The removal of the last checkpoint is synced.** A simulated power loss brought it back, and it then took precedence over the newer tables.
- **Half of a small cache goes to blocks.** With the store's eighth, `best_sellers` of 10 M rows in 128 MiB applied 6,100 changes a CPU second, and with half 8,300 (one run).
- **A chunk's keys are looked up together.** In a feed, 38% of a builder was single `Get`s, because 32 keys less those that the key filter excludes are too few for an iterator. The gain was not measured.
- **A restart reads the rows into the row cache in key order.** Its gain was not measured.

## Results
Single runs on four cores of a busy machine, which also ran the source, a replica and a cache. `builder.max_memory` is 512 MiB.

| `scripts/measure-large-view` | ordered, 20 M rows | aggregate, 40 M rows |
| --- | --- | --- |
| Import until the view is fresh | 214 s | 328 s |
| Backfill | 73 s | 85 s |
| Peak memory of the process | 777 MiB | 605 MiB |
| Disk | 1.2 GiB | 1.3 GiB |
| Kill until a fresh read | 15.0, 2.2 and 3.9 s | 0.4, 0.3 and 0.5 s |

The ordered run had the small block cache, and was killed before it had applied 100,000 scattered updates, so its restarts include those. In the aggregate's
import the view fell 81 s behind: it took about 120,000 new rows a second.

| cost | in memory | on disk |
| --- | --- | --- |
| `BenchmarkApply`, uniform keys, µs a change: `aisle_stock` | 2.5 at 1 M rows | 26 to 37 at 10 M |
| `open_orders` | 1.8 | 34 |
| `best_sellers` | 5 | 76 to 105 |
| `BenchmarkRepricing`, CPU seconds: ordered | 13 | 28 |

Uniform keys are the worst case, and 50% of it is Pebble's `Get`. **A large view on a host with ample memory is thus slower than before**, until its rows are in the row cache.

Four builders of two binaries followed one stream of 15,000 writes/s of the mix, whose views stay in memory. The new ones took 1 to 4% more CPU time, in nine intervals of three runs. A profile
shows no single cause.

## Not done
- A move in the background. It pauses the view while it writes its tables: for over 4.7 s when two views of 250,000 rows moved at once into 20 MiB each.
- Spills within one transaction, whose effects must still fit in memory.
- Answers from the row cache without a goroutine, as replicas give.
