# Checking that a batch is one snapshot

## Problem
The mix reads one table of one store, which is one slot. No test therefore read two shards in one batch, and the checker judged each key alone.

## Options
| check | verdict |
| --- | --- |
| Only a bank whose sum must be constant | It needs no cooperation from a client, so it covers Python and TypeScript. It sees a mixed batch only if a transfer falls between the two as-ofs. Kept for the interfaces. |
| **Equal as-ofs within the read's scope** | Exact, because each answer is already compared with the state at its as-of. One byte a read. |
| Search for a common index from the values | Weaker than equal as-ofs, and the only check that `MGET` allows. Used for it. |

The search starts at the last index and lowers it to the end of each value's validity until all agree. A value of a write with an unknown outcome is
valid from that write's earliest index on, and an absence is valid before the key's first write, so the search raises no false alarm.

A share of the reads now spans stores and tables (`--wide-read-share`). The Betterfield mix has none.

## Evidence that the checks can fail
- With the cache's half of the design and an `MGET` that still aligned table by table, 18 of 150 seeds with only Redis sessions failed, first on an `MGET`.
- `mixed-snapshots` skips the alignment. Seed 1 then has 439 violations, and all 21 pairs of a client and a bank get wrong sums.

## Hot keys
`scenario hot-batch --scale 0.02 --duration 10s`, one run on a shared machine: 1,005 writes a second for each key, and none of 2,010 batches refused.
95% needed a second round, at a p99 of 20 ms.

## The checker's and the generator's own CPU
Each answer cost the checker a map lookup and a binary search, one cache miss after the other. It now takes one step of all searches of a read at a time.
On one history of 347,000 reads, alternated three times, its CPU time fell from 8.4, 8.2 and 7.9 s to 6.6, 6.6 and 6.1 s. Most of the rest evaluates views.

The generator adds 2.2 to 3.0 µs to a read (`BenchmarkReadOverhead`). Formatting a key's prefix once and comparing items first changed nothing
beyond that noise, and was reverted. The larger cost was on the source: each of 20 samples a second gathered every metric. `/metrics?counter=` gathers one.
