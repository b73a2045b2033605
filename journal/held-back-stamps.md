# Newest-index against held-back stamps

## Problem
Any index in an entry's validity interval is a true as-of. Caches learn each index at slightly different
moments, so a session that gets the newest index from one shard may have to wait for it on the next.

## Options
Both exist in the cache. It stamps from a watermark 100 ms behind the newest, unless that would cost more
than a quarter of the budget; then it stamps from the newest. A `BUDGET` of 390 ms therefore selects the
second design without a switch.

`freshpath-benchmark stamps --keys 50000 --duration 1s`: 4 shards, 16 sessions with no think time, 10,000
writes/s in the distribution of the reads. Median (range) of three alternating runs:

| keys | stamp | thousand reads/s | p99, ms | p99.9, ms | mean `age_ms` |
| --- | --- | --- | --- | --- | --- |
| uniform | held back | 65 (63-66) | 0.67 (0.66-0.71) | 1.1 (1.1-1.3) | 129 |
| uniform | newest | 50 (45-62) | 2.45 (0.75-5.09) | 9.0 (1.5-9.0) | 25 |
| Zipf | held back | 44 (39-48) | 4.5 (4.1-5.2) | 7.5 (6.3-8.1) | 32 |
| Zipf | newest | 36 (36-53) | 4.6 (3.6-4.8) | 7.4 (7.3-7.9) | 25 |

No read was refused.

## Decision
Held back stays the default. It removes the waits when sessions rarely meet a fresh write, for 100 ms of age.

The expectation was almost no waits in every case, and that was wrong. When the hot keys are also written, a
session keeps reading versions that are milliseconds old. An as-of cannot be below the version, so its floor
follows the newest index anyway, and the two designs cannot be told apart. Avoiding that would mean serving
the previous version for 100 ms, which needs two versions of each entry.
