# Large changes and memory in view builders

**Problem.** One product joined to 1 M prices held the view's lock for 8 to 17 s. A view that outgrew its host ended the process.

**Reads during a large change.** Row tables already had constant-time clones, but the next write to each shard copies its index, so a
clone for every transaction is too costly. A fan-out is not known before it is collected. So the pipeline takes a clone only once a change
has passed 4,096 rows and a 512th of the view, and only at a point where the last stage has written nothing of it. It then releases the
readers' lock.

That alone was not enough: reads no longer waited, but the view aged past a 5 s budget. `BenchmarkReadsDuringFanOut`, one run each, on 32
shared cores:

| | join | aggregate over the join | longest read |
| --- | --- | --- | --- |
| Previous as-of only | 5.8 s | 7.4 s | 11 ms |
| Also parallel evaluation with prefetching, and slices grown once | 1.4 s | 2.3 s | 40 ms |

Before the second step, growing slices was 18% of the profile and row lookups 17%. With few cores the parallel part gains nothing.

**On real processes** that was not enough either. `TestViewIsolation -long` builds both views on one builder, with longer expressions. That builder had one thread and a GC percentage
of 25, and a fan-out took 10 to 16 s. It kept two evaluations, a pending change and two deltas for each row, in slices that grew by a quarter, and a first touch of
memory is slow on a virtual machine. Three fan-outs each, with the whole cluster on four cores of a busy machine:

| | builder's threads | fan-out, s | refused reads of unrelated view keys, budget 5 s |
| --- | --- | --- | --- |
| Before | 1 | 15.9, 10.4, 12.8 | 80 to 89% |
| Chunks of 4,096 rows through all stages, values in registers, each field extracted once | 1 | 10.7, 8.9, 9.0 | 68 to 81% |
| The same | 3 | 4.8, 4.8, 4.5 | none |
| Also the next chunks evaluated while one is applied (on PostgreSQL) | 3 | 4.6, 3.5, 3.5 | none |

No read of the mix was refused in any. A view has one as-of, so a builder with one thread still ages it past 5 s. A group that several chunks change is emitted once, at the end.

The three changes of the second line, one after another, took `BenchmarkReadsDuringFanOut` on one thread to 2.8, 3.4 and 2.0 s for the join, and 4.4, 3.0 and 3.4 s for the aggregate. The noise exceeds the steps.

Two thirds of the rest is evaluation. Not built: stored contributions in place of the evaluation before the change, which double the memory and rewrite it on each fan-out, and a
second interpreter for simple expressions, which would save an estimated quarter.

**Memory.** The limit counts the tables' arrays and an estimate of the sorted maps. The process's heap was not used, because it does not
say which view to drop. A loading view is dropped first, so that a new view cannot stop one with readers. There is no retry timer: a
backfill that fails again would load the replicas for nothing. On real processes the refusal lacked its cause, because a cache
without a stream asks no builder for a row. It now quotes the builder's last reply to a status call.

**A dead builder and bulk writes.** The pacing of feeds followed the cache's oldest stream, and now follows its base stream. Importing
200 k rows into a table without views took 4.7 s on 0b00a3f and 17.2 s with the builder killed (one run). It now takes 4.5 to 4.6 s, and
4.4 to 4.5 s with the builder killed. On a later commit and one region it took 0.8 to 1.4 s, and 0.9, 1.2 and 1.1 s with the builder killed, paused and 20 s behind.

At 35b23f3, on 32 cores, six fan-outs on real processes took 2.05 to 2.49 s, without a refusal on either source.
