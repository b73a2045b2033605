# Scheduler threads of nodes that share a machine

**Problem.** The supervisor gave its nodes three scheduler threads for each core. Profiles showed 15% of a cache's time in waking and parking them.

18 nodes on 32 cores at b15fdf1, 30,000 writes/s, one run of each row. Cells are the cores of all roles and the read p99.

| threads: cache, replica, builder, member | 100,000 requests/s | 220,000 requests/s |
| --- | --- | --- |
| 4, 4, 4, 4 | 8.9, 9.5 ms | 13.0, 12.1 ms |
| **2, 2, 2, 2** | 7.3, 8.3 ms | 11.2, 11.7 ms |
| 2, 1, 1, 2 | 7.5, 10.4 ms | 11.5, 31 ms |
| 1, 1, 1, 2 | 6.0, 13.8 ms | overloaded |

Ten caches on a 4-core machine seemed to fall from 2.1 cores to 0.9 with one thread each. That was a wrong conclusion from one sample of one
machine. Crossed over six machines, they take 1.66 cores (1.44-2.05) with one thread and 1.92 (1.81-2.10) with two.

The supervisor now divides the cores among its nodes, rounding up. A member or a head keeps two threads, so that a compaction does not delay its stream.
