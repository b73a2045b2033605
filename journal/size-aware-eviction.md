# Eviction by hits per byte

## Problem
A miss costs about the same whatever its size, but S3-FIFO gave a recommendation of 4 KB the same claim to memory as a price of 80 B.
Recommendations are a tenth of the mix's reads and four fifths of its base rows' bytes.

A trace of one cache's half of the mix (500,000 keys, absent keys and card inputs included, no writes) was replayed on 40 MiB. "Early" is reads
1.5 M to 3.5 M, which is what a benchmark of 12 s sees. An unlimited cache misses 7.0% there. "Steady" is reads 8 M to 10 M, where the optimum,
the fixed set of keys with the most reads per byte, misses 5.2%.

## Options
Percent of the reads that miss, in a model without pages. "Sampled" means that an access to a record of n times the mean size counts one time in n.

| policy | early | steady |
| --- | --- | --- |
| S3-FIFO | 14.5 | 13.6 |
| with a small queue of 3% instead of 10% | 14.3 | 13.0 |
| sampled hits | 13.5 | 11.5 |
| sampled hits and ghosts | 12.8 | 8.6 |
| the same, and small records skip the small queue | 10.5 | 9.0 |
| sampled admission | 9.7 | 8.9 |
| CLOCK with sampled hits and admission, which does not resist scans | 9.6 | 7.8 |
| **sampled hits, ghosts and admission** | 9.6 | 7.2 |

Refusing admission would fill a hot value of 1 MiB thousands of times before storing it. So a miss that does not count enters a third queue of 1/64 of
the memory, and n is at most 64.

## Result
The table itself, on the same trace:

| memory | before: early, steady | after: early, steady | optimum | value bytes filled for each read |
| --- | --- | --- | --- | --- |
| 40 MiB | 15.1, 14.3 | 9.8, 7.5 | 5.2 | 22 to 32 |
| 30 MiB | 18.0, 17.3 | 13.6, 12.2 | 8.7 | 26 to 40 |
| 12 MiB | 30.3, 30.2 | 26.6, 26.4 | 21.2 | 40 to 57 |

The last column is the price: large values miss more often. A small queue of 4% would gain another 0.3 to 0.6 points, and was left at 10% for traffic with more recency.

A cluster of one region with 20 stores, at 12,000 requests/s and 2,000 writes/s, in three alternating runs that differ only in the sampling:

| figure | before | after |
| --- | --- | --- |
| Keys that miss, % | 14.4, 14.7, 14.8 | 10.6, 9.8, 9.8 |
| CPU seconds of the caches | 3.52, 3.66, 3.88 | 3.70, 3.72, 3.69 |
| CPU seconds of the replica | 0.99, 1.06, 1.02 | 0.95, 0.93, 1.00 |

The caches saved nothing at that rate. Most requests of ten keys still have one miss, and the wait costs more than a further key in it.

## The cost of an insertion
`Put` took 0.4 to 0.8 µs in the replay, before and after, and 6% of the caches' time in the mix. Nearly half was the eviction of pages, and over a quarter the
cache miss of the ghost, which fills now prefetch.
