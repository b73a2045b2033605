# The cost of the source's members

**Problem.** The three members took 8.8 µs a request in the fleet shape against a limit of 2.3, and 6.7 µs in the mix against 1
([time-on-one-machine](time-on-one-machine.md)). At 300 writes a second nearly all of that is a fixed cost for each of 65 entries a second.

## Method
Two or three clusters run at once on the same four cores of a busy machine, so they share its noise. Equal builds then differ by 1 to 2%.
The *light* cluster has TLS, three regions (30, 60 and 80 ms), gateways, 300 writes and 300 reads a second. The *heavy* one has no gateways and 10,000 to 20,000 writes a second.

| percent of the members, e6f21947 | light | heavy |
| --- | --- | --- |
| The Raft log's write and sync | 16 | 14 |
| The monitor thread, which each such call wakes | 9 | 6 |
| Sleeping and waking | 16 | 9 |
| The Raft loop, and its messages | 31 | 15 |
| Executing transactions | 2 | 13 |
| Applying them, without the change log | 2 | 7 |
| The change log's write | 4 | 5 |
| Flushes | 0 | 6 |
| Frames of commits | 5 | 8 |
| Streams | 6 | 7 |

## Changes
| change | members of the light cluster | commit p50, ms |
| --- | --- | --- |
| A member buffers its change log for 500 ms or 256 KiB | 168 to 164 millicores | 44.3, 44.8 |
| The leader and the distant follower sync two entries at once | 164 to 149 | 44.8, 44.8 |
| A read index's packets replace the periodic heartbeat, and carry the history queries | 153 to 148 | 43.8, 44.0 |

Two more changes lower the cost of each write:

- **Flushes** use a radix sort, keep their runs in a sorted slice in place of a heap, and prefetch. `BenchmarkApply/value=100` rose from 505 and 527 to 543 and 582 thousand rows per CPU second, and flushes took 31% less in its profile.
- **Proposals and request pages** reuse their buffers. That was about 2% of the members in one pair of profiles, and is below the noise of their total.

| all changes, three pairs, millicores | without | with |
| --- | --- | --- |
| Light: members | 267, 272, 278 | 228, 235, 235 |
| Light: commit p50, ms | 48.4, 46.6, 47.1 | 47.9, 46.9, 47.4 |
| Light: commit p99, ms | 184, 65, 65 | 181, 68, 65 |
| Heavy: members | 460, 453, 452 | 428, 423, 424 |
| Heavy: replicas | 160, 154, 148 | 154, 151, 144 |
| Heavy: commit p50, ms | 108, 106, 109 | 110, 106, 110 |
| Heavy: commit p99, ms | 244, 238, 305 | 268, 251, 317 |

These ran at a load average of 60. The heavy p99 is 4 to 10% higher in each pair, and the cause is not known. With spare CPU, at 4,000 writes a second, it was 141, 133 and 139 ms without and 139, 133 and 142 with,
at an equal median and 10 to 12% less on the members.
The target of 42% less is missed: members fell by 14% and 7%, and gateways not at all.

**The change log's buffer was [removed](bugs/stale-export-lacks-last-write.md)** after these runs. The Raft log already holds its content, so a crash of the process could take the last 500 ms from a member's store, as a power loss could. Replicas never buffered: a source that
starts on old disks relies on their position. The first form left the end of a large record in the buffer, and `TestMemberStartsOnFullDisk` showed that a restart then needs space for all of it.

**Shared syncs.** A commit waits only for the nearest follower. The leader needs its own copy when that follower answers, a round trip later, and the distant follower when the commit
index arrives. Each defers one entry, until the next entry or the commit of the previous one, and only if twice its recent syncs fit between the two. The leader marks the appends of a follower that
the last commit did not need. If the nearest follower then stalls, the other's answer for one entry comes an interval later than before.

## What failed
- **Direct I/O.** One write and sync every 15 ms, in a process with one thread, in µs of CPU time:

  | | 1 KB, overwriting | 70 KB, appending |
  | --- | --- | --- |
  | The wakeup alone | 64 | 59 |
  | A buffered write | 105 | 186 |
  | With `fdatasync`, as now | 297 | 462 |
  | `O_DIRECT` and `fdatasync` | 320 | 419 |
  | `O_DIRECT` and `O_DSYNC` | 290 | 393 |
  | As now, but hidden from the Go scheduler | 186 | 284 |

  The last would freeze the whole member while its disk hangs.
- **Frames of commits timed for the leader's next entry.** The leader reported when its entries start, and each cache and gateway sent one frame 1.5 to 2.5 ms before. In the light cluster
  gateways fell by 9 to 12%, members by 1 to 2% and caches by 0 to 3%. In the heavy one caches fell by 3%, and members showed no clear gain. Commits took 1 to 4 ms longer at the median and 6 ms at the p99. That did not pay for 200 lines.
- **Twice the senders' pause.** Gateways fell by 5%, members not at all, and the median commit rose from 45.8 to 50.7 ms.
- **One entry for each round trip** in place of two. Members fell by 24%, gateways by 13% and builders by 12%, and the median commit rose by 9 ms (one run, beside tests).
- **A limit of 35 files in level 0, with tables of half the size.** A flush of the mix has four to six small files, so the limit of 20 from [disk-space](disk-space.md) seemed to start compactions early.
  Over 150 s at a quarter of the sizes, compactions wrote 5% less, and no role's time changed.
- **One read for all conditions of a transaction, and earlier prefetches in the row cache and the memtable.** Their shares of the profile did not move.

## What stands in the way
| item | share | why it stays |
| --- | --- | --- |
| The number of entries | about half of a light member | Each halving costs a quarter of a round trip or more in commit latency. |
| The remaining syncs, with the monitor thread | 21% of a light member | The nearest follower must sync every entry. |
| Decoding Raft messages and history tips | 6% of a light member | It needs a codec of our own, and a new frame. |
| A replica's write of each segment, with the monitor thread | 7 to 9% of a replica | A buffer would widen the window of [this bug](bugs/idle-shard-approves-old-copy.md) to segments with changes. |
| The history of written keys | 2% of the members, and an eighth of a cache's commits | Building it only when a stock client writes would stall that write for tens of milliseconds. |
