# The CPU time and memory of a view builder

## Problem
At 30 k writes/s three builders took 3.3 of 32 cores. In `BenchmarkApply`, 44% of `card`'s time was in `rowtable.Get`,
waiting for two dependent cache misses, and 37% of `best_sellers`' was in a B-tree of strings. A miss costs 300 to
500 ns on this virtual machine.

## Options
Thousands of changes per CPU second at 1 M rows, in three rounds. In each round all 16 combinations ran at once, so
they shared the last-level cache and the noise. Each line includes the changes above it.

| | `card` | `aisle_stock` | `open_orders` | `best_sellers` |
| --- | --- | --- | --- | --- |
| Before | 223, 273, 225 | 167, 217, 172 | 160, 187, 169 | 82, 93, 80 |
| Ordered entries packed into 1 KiB leaves, and a reused log buffer | 215, 279, 233 | 175, 192, 188 | 182, 206, 204 | 86, 99, 76 |
| Prefetch of each batch's rows, and of an arena before its compaction | 277, 316, 271 | 173, 228, 213 | 184, 218, 193 | 89, 105, 80 |
| `MADV_HUGEPAGE` on the arenas | 282, 301, 285 | 193, 231, 208 | 189, 227, 200 | 86, 102, 84 |

- **Leaves, kept:** 10 to 21% on `open_orders`. The guess was a factor of two on `best_sellers`, and it gained nothing:
  the search over the leaves' separators still misses, and the scan of a leaf replaces the rest.
- **Prefetch, kept:** 13 to 29% on `card`. Go has no prefetch instruction, so the loads are real, in loops without a
  branch that depends on them.
- **Huge pages, removed** (commit 959cc1e): -5 to 12%, with a median of 3%, and 216 k with and without on `card` at
  10 M rows. It needed an `unsafe` system call on the Go heap.
- **Prefetch of each changed row's group, removed** (commit ac40ef5): medians of 151 k to 160 k on `open_orders`, and
  70 k to 65 k on `best_sellers`, on a busy machine.
- **One update of a group for each batch, not built:** a cache may stamp any index of a stream as an as-of, so the
  output must be exact at every transaction.

The comparison of 1 M with 10 M rows in figures-0b00a3f/README.md is one run on a quiet machine, with the huge page advice still in.
Two more runs exceeded their time limit in the restart phase. Without the advice, on a busy machine, `card` gave 234 k
to 254 k at 1 M rows and 216 k at 10 M.

## Second pass, from a profile at peak
A builder took 0.54 cores to apply 30 k writes/s. A fifth was fresh arena space and its compaction, a fifth the ordered entries, and an eighth
the lookup of groups. Four changes went in together:
- A row is overwritten where it is, unless a snapshot can read it or it has outgrown its capacity.
- Views without joins apply a whole batch stage by stage. So the upper stage's rows, and all groups, can be prefetched.
- An ordered entry starts with its group's number instead of its key, and the B-tree holds the first 16 bytes of each separator inline.
- A leaf's cache lines are loaded together.

Thousands of changes per CPU second at 1 M rows, three alternating runs, the four views at once:

| | `card` | `aisle_stock` | `open_orders` | `best_sellers` |
| --- | --- | --- | --- | --- |
| Before | 302, 346, 355 | 252, 289, 312 | 200, 238, 264 | 125, 111, 129 |
| After | 388, 334, 329 | 306, 328, 348 | 312, 309, 308 | 135, 125, 131 |

At peak the three builders went from 3.0 to 2.4 cores, reads included (one run each; an earlier run of the old code gave 2.75). I had expected
the apply time to halve. In a cluster even the shards' headers miss, because each batch wakes on a core that ran another process.

## Third pass, with `card` no longer built
The guess was that streams, wakeups and checkpoints took three quarters of a builder. They take a fifth. At 30 k writes/s the dataflow is 80%:
ordered entries 22%, row tables 23% and evaluation 16%. Publishing is 5%, and checkpoints, the collector and decimal sums are 3% each.

Thousands of changes per CPU second at 1 M rows, in two rounds of all combinations at once, at a load average of 140. Each line includes those above it.

| | `aisle_stock` | `open_orders` | `best_sellers` |
| --- | --- | --- | --- |
| Before | 206, 229 | 173, 188 | 83, 88 |
| Inlined varints without checks | 261, 218 | 189, 207 | 86, 85 |
| A list of blocks in place of the B-tree, searched for 32 keys together; no prefetch for an unchanged row | 259, 257 | 230, 243 | 102, 102 |
| No `strings.TrimLeft` for each field | 279, 297 | 207, 250 | 105, 106 |
| Prefetch of whole rows, not two cache lines | 299, 259 | 250, 258 | 115, 101 |
| Leaves of 512 bytes, not kept | 263, 251 | 210, 222 | 99, 95 |

That is 27 to 41% more, but three builders in a cluster on a quiet machine gained only 8% (write-cost.md).
Not built: `sku_sales` is computed twice, as a view and inside `best_sellers`. Sharing it would save an estimated fifth, and one view would then age the other.

## Fourth pass, with several binaries on one stream
Five builders of one slot range, each with another binary, followed the same 30,000 writes/s at the same time, on four cores. That resolves a few percent on a busy machine.
Streams and wakeups are 14% of a builder, and `card` costs it nothing. No default view that it builds has a join, so none evaluates a row twice.

| change, by itself | CPU time of a builder, in each run | outcome |
| --- | --- | --- |
| The changes for [large fan-outs](view-isolation.md) | -6%, -4% | kept |
| The prefetch instruction in place of summed loads, 128 changes at a time | +1%, +3% | |
| The same, 16 at a time | -5%, -3%, -3% | kept |
| 32 changes prefetched together in place of 128, which missed again when they were used | -9%, -4% | kept |
| 16 or 8 in place of 32 | 0 to +3%, and +2 to +7% | not kept |
| Leaves of 512 bytes | +8%, +2% | not kept |
| Huge pages for the whole heap | -2%, -2% | not kept |
| One thread in place of two | -9%, -7% | not kept: a fan-out needs the threads |
| No `sku_sales` of its own, as a bound for sharing it with `best_sellers` | -20%, -16% | not built: a change of `best_sellers` would refuse `sku_sales` |
| All that were kept | -11%, -14%, -10% | |

## Fifth pass, toward 2 µs a write
The method is that of the fourth pass: builders with different binaries follow one stream of 30,000 writes/s of the mix, with 1 M keys, on four cores
that also run the cluster and the load. The earlier binary takes 10.7 to 14.2 µs a write there, and 8.3 on a quiet machine.

| change | CPU time against the line above, in each run | outcome |
| --- | --- | --- |
| One pass validates a row and finds its members. Numbers of up to 12 and 6 digits are an `int64`. A write reuses its lookup. A batch writes its rows, and then its groups. A group of up to 2 KiB keeps its entries in its own row. | -34%, -34% | kept; not measured apart |
| Conditions and arithmetic on short scalars allocate nothing, and entries omit the table's name | -7% | kept |
| Both evaluations of a row share its joined rows, and the scanner makes fewer calls | -3%; -19% on `listing` | kept |
| Values and changes stay in registers | -2% | kept |
| All that were kept, against the earlier binary | 12.8 to 7.5, 13.0 to 7.7, 13.6 to 7.9 µs | |
| Huge pages for the whole heap | -3% | not kept |
| Changes applied every 100 ms | -5% | not kept: reads with a floor would wait |
| A profile-guided build | +1% | not kept |

`BenchmarkOtherViews`, µs a change at 200,000 rows, in three runs of both binaries at once:

| | `sold_out` | `listing` | `brand_prices` | `cheapest` | `product_price` |
| --- | --- | --- | --- | --- | --- |
| Before | 1.7, 1.5, 1.4 | 9.2, 8.2, 7.0 | 19, 24, 25 | 7.3, 8.8, 9.5 | 6.4, 6.9, 6.9 |
| After | 0.7, 0.9, 0.9 | 6.3, 5.8, 6.1 | 15, 17, 17 | 6.1, 6.0, 6.9 | 3.8, 4.2, 3.3 |

That is 1.7 times less, and the target needs 4. Two guesses were wrong. I expected small batches on a cold core to cost much, and they do not. I also expected a
scanner of our own to validate faster than the library. It only saves the further passes, so `card`, which reads no member, stays at 0.25 to 0.3 µs a row in a cache.

The profile is now flat, and follows memory: removing one stall on a store moved it to the next instruction. Groups are 40%, evaluation 20%, rows 17%, and streams with the
runtime 18%. A write has 1.7 stages, and each misses in two hash tables, and often in the ordered entries. Not built, with estimated gains:
- `sku_sales` computed once: 17%. A stage below another view keeps known fields, boundaries and failed scopes that its own stream does not carry.
- Only the head of a large top-k kept in order: 11%. A refill needs the group's other members, which the rows do not index.
- A bit in a cache's entry that says its value is JSON: 0.17 µs of a `card`.

The stored contribution of a sum has a new form, so the view state has format 2. Format 1 still opens, and a rollback rebuilds the views.

## Memory
Rows cost 87 to 125 B each in the heap. Go's default would let garbage double that, so a builder's GC percentage is 25.
The arenas hold no pointers, and the leaves two for each kilobyte, so marking stays cheap.

## What remains
`best_sellers` is the slowest: an order changes up to two `sku_sales` rows, and each is a delete and an insert
in the ranking. It reads only orders, about 10 k changes/s at peak. A restart replays a log of up to the state's size
and rebuilds every group, which is slower than a backfill from a local replica.
