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
