# The structure of a view builder

## Problem
A view row must equal an evaluation from scratch at its as-of, a slow view must age no other, and ten builders of a
region must hold the views of 150 M keys.

## Decisions
| question | chosen | alternatives |
| --- | --- | --- |
| Where the state lives | Pointer-free memory, with a log and checkpoints written in the background. | Pebble, as in replicas, was not built: a change needs two to four point reads, and a disk stall would age the view. |
| What is stored | For a view with joins, its input rows; otherwise only each row's contribution. A card is computed on read. | Storing cards too would hold every price and stock value twice. |
| A view over a view | The upper view evaluates the lower one again, from base tables, so its inputs are at one index whatever their shards. | Following the lower view's builders needs an alignment of several streams and adds a hop. The price of the choice: `sku_sales` is computed twice. |
| Streams | One for each view. | One for each builder would send `order` once instead of three times and `stock` once instead of twice, which counts most in a bypass. It needs a buffer for slow views and a private stream for each backfill. Not built. |
| Sums | Exact decimals. | With doubles, a retraction leaves a residue, and two copies with different backfill orders disagree. |

## Faults that a running cluster showed
**Every builder received every slot.** Sharding by output key saved memory, but streams, snapshots and bypass traffic
grew with the number of builders. A plain slot filter is wrong: `price:x` and `card:x` have no hash tag and hash to
different slots. `change.Partition` therefore drops only keys that have a tag, and only for tables whose tag provably
reaches the output key through every stage. The property test now applies that filter to its inputs.

**A read named no definition.** A cache checked its builders' fingerprints every 2 s and trusted its current upstream,
so after a change of configuration a fill could return a row of another definition. Each read now carries the
fingerprint, and the periodic check is gone. This was found by reading the code, not by a failing run.

**The source was never a last resort.** The test's fake source admitted any subscription, while the real one requires
a ticket when bypass streams are on. A builder that started while no replica was up stayed refused. It now asks for a
ticket after 3 s, and `TestViewsOfEveryKindFollowWritesStallsAndRestarts` covers it with real processes.

**Loose views bypassed late.** A degrade view waited for half its budget, to save bypass bandwidth. But a session's
commit raises the floor of every view over the table, so with replicas 8 s behind up to 25% of the aggregate reads were
refused for their floor. All views now use the threshold of the tightest path, and the source ranks them by budget.

## Shards and memory of a builder

Each built view has its own stream, so a slow view ages no other view and no base table. While a large change applies, the view is served at its
previous as-of. It ages meanwhile, so its budget must exceed the time that its largest change takes. A joined row that feeds a million rows takes
3 to 4 CPU seconds for each view, spread over the builder's cores. After a change of over 131,072 rows, caches drop their entries of that view and read them again.

Builders are sharded by the slot of the output key. With `--views N`, a region has N/2 slot ranges of two copies each, and at most one range for each
shard. When a builder stops, caches continue from another copy, in another region if necessary, and keep their entries.

Keep the input's hash tag in `key`, as `listing` and `cheapest` do. A builder then receives only its own share of that
table. Otherwise every builder receives the whole table, but stores only the rows of its own output keys, unless a joined row
decides those: for `brand_prices` each stores all of `price`. All of them hold a joined table with another tag, such as `product`. On PostgreSQL, every builder also holds a table
that is joined by a tag which a view has computed from a field, because that tag can have another spelling.

`builder.max_memory` bounds all views on a builder. Half of it is divided equally among them, from 16 MiB to 4 GiB each, for the buffers and caches of those on disk.
The effects of one transaction must fit in what is left. Past the limit, the builder first gives up the old rows of a view that is being backfilled.
It then drops a view that is loading, or else the largest, even in the middle of a transaction. That view is refused, and the others go on. It is backfilled
after the next `config apply` or restart, or else after 1 minute, which doubles up to 16 while it does not fit. Recent changes, for subscribers
and for the disk, share what the rows leave of the limit: between 8 and 128 MiB for each view. The limit does not count garbage, which is collected before it fills the host, or
128 MiB of input, 128 MiB of output and 8 MiB for each core of the transaction in progress.
