# The cache's memory layout

## Problem
A cache holds millions of small entries that every core reads while one stream rewrites them. The targets
are at most Valkey's memory per key, resident memory near `max_memory` under churn of all value sizes, and a
hit ratio within a point of otter's.

## Options
Prototypes without freshness checks, 2 M keys of 24 B with 100 B values:

| layout | bytes per key | one GC cycle | outcome |
| --- | --- | --- | --- |
| Go map | 238 | 0.9-1.7 s | Rejected: the collector marks every entry. |
| otter | 266 | 0.8-1.3 s | Rejected for the same reason; it also had half the map's read rate. |
| open addressing over a byte arena | 161 | under 2 ms | Chosen, outside the Go heap. |

Records are appended to pages, and the pages are the two queues of S3-FIFO. There are no size classes, so
a change in the mix of sizes strands no memory, and eviction is also the compaction. A slab allocator was
not built.

## Changes
| change | gain by itself |
| --- | --- |
| Lengths and flags in one word: a header of 20 B instead of 24 | 171 to 163 B per key in the table. It is 4 B on average; this key and value size also crosses the 8 B alignment. |
| The garbage allowance of a cache follows its allocation rate, from 8 to 64 MiB | A cache that had been filled kept 64 MiB of garbage, 32 B per key. That alone put it above Valkey. |
| That allowance is also at most 8 MiB and an eighth of `max_memory` | Peak RSS under churn at 128 MiB: 284-291 MB to 251-255 MB, against a limit of 267. |

The first whole-process figure was 230 B per key against Valkey's 193, while the table reported 171. The
guess was fragmentation. It was garbage and the 35 MB executable.

A 16 B header needs a second, long form for large keys and values, for another 4 B on average. It was not built.

## Hit ratio
Zipf 0.99 over 2 M keys, with a fifth of all reads in scans. Percent of the Zipf reads that hit:

| popularity | memory | freshpath | otter, equal memory | otter, equal entry count |
| --- | --- | --- | --- | --- |
| fixed | 8 MiB | 72.5 | 66.7 | 70.8 |
| fixed | 32 MiB | 81.1 | 78.7 | 80.4 |
| fixed | 96 MiB | 85.5 | 84.3 | 86.0 |
| drifting | 8 MiB | 70.6 | 68.1 | 69.9 |
| drifting | 32 MiB | 76.4 | 74.3 | 75.0 |
| drifting | 96 MiB | 80.4 | 76.9 | 78.6 |

Ghosts are 16-bit fingerprints in a direct-mapped array, not a queue. The last column shows that this stays
within half a point of W-TinyLFU, or above it, on these traces. They are synthetic; no production trace was replayed.
