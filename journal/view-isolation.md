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

**Memory.** The limit counts the tables' arrays and an estimate of the sorted maps. The process's heap was not used, because it does not
say which view to drop. A loading view is dropped first, so that a new view cannot stop one with readers. There is no retry timer: a
backfill that fails again would load the replicas for nothing.

**A dead builder and bulk writes.** The pacing of feeds followed the cache's oldest stream, and now follows its base stream. Importing
200 k rows into a table without views took 4.7 s on 0b00a3f and 17.2 s with the builder killed (one run). It now takes 4.5 to 4.6 s, and
4.4 to 4.5 s with the builder killed.
