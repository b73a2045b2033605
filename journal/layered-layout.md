# The layered layout, and what the restructuring cost

**Problem.** The Go client could not share the stream follower or the row cache, which needed a whole node. Three front ends each expanded floors, and the module's root had 37 files.

| option for the Go client | result |
| --- | --- |
| Move all of it, and export aliases | Not built. `go doc` would show no method of `Client` or `Session`. |
| Move all of it behind wrappers | Not built. Each read would convert its results. |
| **Keep the API and the assembly of results in the root** | `Router`, `Committer`, `Floors`, cookies and the local cache are in `internal/client`. A `Session` still is one allocation. |

**Cost.** These figures cover the layout, the one service, skippable fields, the settings fence and typed views together. They are from three alternating runs of cd0fa5f and 161ad60c
on an otherwise idle virtual machine with 32 AMD EPYC cores, in the order of the runs. The three Go benchmarks ran side by side on separate cores.

| figure | cd0fa5f | 161ad60c | ratio of medians |
| --- | --- | --- | --- |
| `scripts/measure-mix FRESHPATH 100000 30000`, requests/s per server core | 14,728, 16,513, 16,210 | 17,286, 15,979, 16,965 | 1.05 |
| `scripts/measure-fleet-shape`, the same | 5,950, 5,951, 5,858 | 5,859, 5,755, 5,782 | 0.97 |
| `cache.BenchmarkHit`, one key without hot keys, ns | 239, 257, 235 | 244, 267, 218 | 1.02 |
| The same in batches of 32 | 92, 90, 93 | 92, 94, 74 | 1.00 |
| One key, with a hot share of 0.5 | 163, 173, 192 | 189, 192, 165 | 1.09 |
| The same in batches of 32 | 56.4, 55.6, 50.9 | 57.7, 58.6, 58.7 | 1.05 |
| `resp.BenchmarkHits/GET`, ns | 1,852, 1,990, 2,303 | 1,907, 2,086, 2,057 | 1.03 |
| `FGET` | 6,911, 7,105, 9,596 | 7,737, 8,588, 8,439 | 1.19 |
| `MGET` | 1,778, 1,912, 2,067 | 1,740, 1,922, 1,872 | 0.98 |
| `FMGET` | 2,625, 2,643, 3,039 | 2,484, 2,813, 2,541 | 0.96 |
| `view.BenchmarkApply` at 1 M rows, `card`, thousand changes per CPU second | 355, 339, 333 | 369, 337, 343 | 1.01 |
| `aisle_stock` | 301, 301, 284 | 287, 282, 279 | 0.94 |
| `open_orders` | 397, 377, 340 | 395, 388, 348 | 1.03 |
| `best_sellers` | 152, 160, 142 | 159, 155, 142 | 1.02 |

The fleet shape of cd0fa5f is the baseline for later work. Its 18 nodes are not confined to a few cores here, and take 3.4 of them.

`FGET` varied most. With both binaries sharing one core, five more pairs gave 1.00 to 1.02 of the CPU time.
