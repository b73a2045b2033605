# An import chains its transactions through a marker row

**Problem.** If every node returned on an old copy, a running or resumed `import` could exit with 0 without some of its rows. cd0fa5f inferred a rollback from commit
indexes, from a member's epoch and lineage, and from the versions of the last rows. Its two scripts showed five missed losses and three false refusals.

| option | result |
| --- | --- |
| Ask a member after every transaction | Needs a reachable member, and still refuses after a lossless epoch. Not built. |
| A condition on the last imported key | Needs read access, and fails when another writer changes that key. Not built. |
| One marker key, required at the previous commit index | Passed all eight cases in a prototype. But a checkpoint can be one transaction behind, so `--resume` must accept any higher version, also that of a late duplicate after a rollback. |
| **The same, with the transaction's number in the key** | `--resume` accepts exactly that marker or its successor. A conflict reports both versions, so it needs no read. |

The key is `_import:TABLE:CHAIN:NUMBER`. It needs write access to that table, has no value, and is in no backup. An import of one transaction writes none. `restore` uses the same chain.

A killed import leaves its marker. An age cannot show that nobody will resume it, and clocks can be wrong, so the leader keeps the newest 10,000 instead.

**Cost.** Transactions were already serial, so that the last row of a key counts. The chain adds one commit at the end, which deletes the marker.
Several chains could hide the round trip, at the price of file order; that was [built later](sorted-loads.md).

Seconds for `import --rate 0`, in three alternating runs on four cores of a busy machine, with three source members. The new side includes [the pass for quotes](import-quoting.md).

| rows | round trip between regions | cd0fa5f | with the marker |
| --- | --- | --- | --- |
| 1,000,000 | none | 8.42, 9.96, 6.70 | 7.07, 9.65, 6.12 |
| 1,000,000, `--dry-run` | none | 1.61, 2.22, 1.25 | 2.66, 2.55, 1.59 |
| 100,000 | 60 ms | 3.82, 4.94, 4.13 | 4.35, 4.89, 4.38 |
| 5,000 | 60 ms | 0.29, 0.35, 0.34 | 0.40, 0.40, 0.37 |
| 10 | 60 ms | 0.12, 0.13, 0.13 | 0.11, 0.13, 0.11 |
