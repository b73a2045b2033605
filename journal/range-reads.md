# Range reads

**Problem.** A cache knew single keys, so an application read a list as one large row, or from a read replica without a bound on its age.

## Decisions

- **A page is the value of its prefix.** A range read is an ordinary batch whose header has the range. Routing, hedging, forwarding, floors, labels, shedding and the read decision apply
  unchanged. A second read path would have had to repeat each of their rules. The header has a scope that older nodes reject, so none answers a range as a key.
- **A partition gets its order at its first range.** That takes 6 bytes a row, and the others take none.
- **A replica's page is patched from the window,** which has an ordered index for that. Without one, each page would scan the window.
- **The store orders its unflushed keys in a B-tree** (`tidwall/btree`). Sorting them before the inserts cut the first range over 500,000 such keys from 920 to 510 ms.
- **Row headers have a fixed width.** With varints, 24 rows took 510 ns to build and 1,140 ns to decode. They take 323 and 400 ns.
- **A cursor has a digest, not a signature.** It detects a cursor of another prefix, direction, definition or cluster. A forged one gives only rows of a prefix that the caller may read, so a secret would protect nothing.
- **A range over a view without `order_by` is an error.** Its rows are computed for each key, and a join can drop any number of them, so a page would have no bounded cost.

## Results

[Performance](../docs/evidence/performance.md#pages) has the comparison with Valkey and PostgreSQL. The worst gap between the interfaces was HTTP, where escaping took 27% of the CPU time. It now checks a word at a time.

A page of 24 rows from a replica took 0.64 ms in a partition of 1,000 rows, and 0.62 ms in one of a million. From a replica that was 300,000 changes behind, the first page took 333 ms, and later ones 0.96 ms.

The simulation's negative control `omitted-page-rows` is caught at seed 5.

## What remains

- Key reads were timed at b4057f35 and e81f786e, alternately, on a busy machine. The median ratio of their times was 0.85 to 1.05 for a cache hit, 1.01 to 1.03 for `GET`, `MGET` and `FMGET`, and 1.12 for `FGET`, whose
  lowest times differ by 3%. None of these commands allocates. A series in a fixed order gave 1.09 to 1.20, so times could not settle whether they were slower.
  Instruction counts did: `BenchmarkHits` under `valgrind --tool=cachegrind`, as the difference of 2,010 and 10 iterations, since the VM has no hardware counters.

  | instructions for 32 keys | f7ede2a7 | with ranges | corrected | cause |
  | --- | --- | --- | --- | --- |
  | `FGET` | 90,423 | 94,469 | 90,116 | `batchOptions` held a `Range`, so each command copied and compared it in memory: 90 a command. |
  | `FMGET` | 27,727 | 28,492 | 27,574 | The stamp that keys share with pages was not inlined: 19 a key. It now caches its options too. |
  | `GET` | 19,125 | 19,401 | 19,172 | `HasOtherDefinition` scans the batch: 8 a key. It stays, since a flag would need every `Reader` to set it. |
  | `MGET` | 18,192 | 18,325 | 18,182 | The same. |

  A cache hit takes 2,351 and 2,382 instructions alone, and 981 and 980 a key in a batch of 32. An HTTP `GET` takes 20,109 and 20,192, and a call of the Go client's protocol 14,558 and 14,025.
- A page of a table whose status alters rows, as during `ADD COLUMN`, takes the store's lock.
- A partition over 32 MiB is never complete in a cache, so each of its pages is a fill.
- Pipelined `FRANGE` commands with different cursors are separate batches.
