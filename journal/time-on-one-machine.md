# Where the time goes on one machine

**Method.** `perf record -F 1999 -g` sampled every node for 10 s, on four cores of a busy Intel machine. Four cores cannot run either shape
whole, so each column is from a cluster that loads one role as its shape does. A sample belongs to its system call, or else to a component in its stack.
A sender's `send` includes the receiver's TCP, because this is loopback.

## The fleet shape
The cache and its replica had 9,000 requests/s from 450 TLS clients. The other columns are from 18 nodes with 300 writes/s.

| percent of the role's time | loaded caches | their replica | members | gateways | builders | idle caches and replicas |
| --- | --- | --- | --- | --- | --- | --- |
| `send` | 25 | 13 | 8 | 17 | 9 | 4 |
| `recvmsg` | 5 | 5 | 3 | 5 | 3 | 5 |
| Polls and timers | 6 | 2 | 2 | 3 | 2 | 3 |
| Sleeping and waking, in the kernel | 12 | 26 | 16 | 15 | 9 | 17 |
| Disk | 0 | 2 | 16 | 0 | 1 | 1 |
| Page faults, interrupts, kernel entry | 2 | 3 | 3 | 3 | 5 | 4 |
| Go's scheduler and collector | 3 | 9 | 8 | 11 | 7 | 16 |
| TLS | 4 | 4 | 1 | 3 | 2 | 2 |
| Frames, admission and replies of reads | 15 | 11 | | | 1 | |
| Lookups and computed rows | 16 | 13 | | | | |
| Fills | 9 | | | | | 1 |
| Commits and Raft | 2 | | 27 | 10 | | 1 |
| Streams and heartbeats | 2 | 8 | 4 | 26 | 30 | 25 |
| Applying changes | 0 | 3 | 7 | | 25 | 7 |
| The simulated delay, checkpoints and the rest | 2 | 2 | 6 | 7 | 6 | 14 |

## The mix
One region had 25,000 requests/s from one client, and 15,000 writes/s.

| percent of the role's time | caches | replicas | member | builder |
| --- | --- | --- | --- | --- |
| `send` and `recvmsg` | 10 | 7 | 7 | 5 |
| Polls, timers, sleeping and waking | 5 | 19 | 9 | 8 |
| Disk | 0 | 6 | 24 | 1 |
| Page faults, interrupts, kernel entry | 4 | 6 | 2 | 3 |
| Go's scheduler | 2 | 5 | 3 | 2 |
| Go's collector | 8 | 1 | 1 | 2 |
| Frames, admission and replies of reads | 13 | 3 | | 3 |
| Lookups and computed rows | 21 | 6 | | 2 |
| Fills, and scans of partitions | 12 | 17 | | |
| Commits and Raft | 8 | | 21 | |
| Streams | 4 | 10 | 4 | 10 |
| Applying changes | 7 | 10 | 18 | 64 |
| Checkpoints and flushes | 2 | 8 | 9 | 1 |
| The rest | 3 | 3 | 3 | 1 |
