# What the change streams and their consumers cost

**Problem.** Builders, gateways, idle nodes and the streams of caches each needed 42% less processor time. **That is missed:** the changes
below gave 3 to 10%. Few of the costs are in one place.

## Method
Two clusters ran side by side on four cores of a machine with a load average of 20 to 60. The *fleet shape* had 18 nodes, 300 writes/s and
2,000 reads/s. The *mix* had three regions with one node of each role, and 8,000 to 15,000 writes/s. Where other work took the cores, the mix queued,
so its latencies say nothing. A view alone is `BenchmarkApply` at 200,000 rows, with the binaries at once on one core, which resolves 1%.

## Profiles of e6f21947

| role and load | millicores | where |
| --- | --- | --- |
| A cache, 30,000 writes/s and 3,300 reads/s | 154 | Applying 20%, receiving 7%, marking the heap 6% |
| A builder, 30,000 writes/s | 187 | The dataflow 65%, publishing 7%, the scheduler 6%, checkpoints and the log 5%, receiving 4% |
| An idle cache or replica, 300 writes/s | 6 to 14 | The scheduler and its monitor 35%, receiving 15%, applying 10%, heartbeats 6%, supervisors 5%, the size of the process 5%, the status's rates 3% |
| A gateway with 44 subscribers, 8,000 writes/s (later, at 230e051c) | 212 | Publishing 46%, of which the kernel has half; commits 20%; heartbeats 7% |

An idle node pays for cold code: each wakeup runs for 50 to 100 µs, and an idle builder needs 0.5 to 0.9 ms for the 30 changes of 100 ms.
Of the fixes since 681ca51c, only a builder's memory accounting showed, with 2% of a light one. The watch fan-out and the link's share were below 0.3%.

## Changes

| change | gain by itself | cost |
| --- | --- | --- |
| A cache's window has records of 64 bytes without pointers, in place of 128 with three. The cache may keep half of its live heap as garbage while it allocates. | At 15,000 writes/s: marking 6.3 to 3.3% of a cache, applying 14.7 to 13.2%, and 245 to 199 MB resident. One profile of 20 s. | A search decodes each change whose hash matches. |
| A dataset without entries skips the table, and a view keeps no history of deletes. | 8% of the samples of applying, in two windows. The mix reads no `sku_sales`. | |
| `/proc/self/statm` stays open, and is read without waking the monitor thread. The rates decode only the ages of the status. A builder reads its share of the host once. A table keeps its own size. Watermarks' IDs are searched apart. | Not timed apart. Replicas and gateways without readers 3 to 9%, builders 0 to 4%, in three windows. | |
| A filter compares the table's name in place, and a shared partition builds its segment in reused memory. | 43 to 34 ns a change for a builder's filter (`BenchmarkScan`). The reuse was not timed; the growth was 30% of a builder's allocations. | Up to 1 MiB for each shared filter. |
| A view's checkpoint is due at four times its state, still at most 32 MiB of log. | 4 to 7% on `aisle_stock`, 1 to 3% on `best_sellers`, none on `open_orders` | The restart of such a small view took 0.3 to 1.5 s in place of 0.2 to 1.0 s. The longest restart is as before. |
| A write to the ordered entries starts at the leaf that its prefetch has found, and the scan of a leaf first compares eight bytes. | 2.5 to 3.4% on `best_sellers` | 2 KiB for each such map. |

All of them against 03947334, as ratios of processor time. The clusters changed places between the two runs of each shape.

| | caches | builders | replicas | gateways |
| --- | --- | --- | --- | --- |
| The mix, 12,000 writes/s | 0.92, 0.94, 0.97 | 1.02, 0.97, 0.96 | 0.85, 0.97, 1.10 | |
| The mix, 8,000 writes/s | 1.03, 0.97, 0.94 | 0.96, 0.96, 0.88 | 1.05, 0.92, 0.82 | |
| The fleet shape, regions without readers, five windows | 0.85 to 0.95 | 0.96 to 1.00 | 0.84 to 0.94 | 0.92 to 0.98 |
| The fleet shape, the region with readers | 0.97 to 1.01 | 0.95 to 0.97 | 0.91 to 0.96 | 0.96 to 1.04 |

The members, which apply none of the mix's changes differently, ranged from 0.83 to 1.04 in the mix, so that is its noise. No pace has changed. In the fleet shape the highest age was 271 and 342 ms before, and 360 and 341 ms after.
A read after the session's own write took 0.46 and 0.49 ms before and 0.48 and 0.51 after at the median. The p99 of all reads was 5.7 and 4.0 ms before, and 7.1 and 4.6 after.
Four more pairs showed no such rise: the p99 of the median second was 3.8, 3.4, 3.6 and 4.3 ms before, and 3.7, 3.5, 3.4 and 4.1 after.

## What failed
- **The window without pointers, alone,** left marking at 4%. A cache allowed as much garbage as it had bytes to scan, so it now collected three times as often, at a third of the cost.
- **A builder's inputs every 50 ms in place of 20,** for a view without watches (in `computeSchedule`, for a subscriber that is a builder at `PaceRead`). The builder with readers took 21 to 25% less,
  which is 1% of the fleet shape. But `open_orders` was visible after 20 to 25 ms in place of 10 (p99: 58 to 88 in place of 33 to 37), and a session's read of its own write took 3.2 to 5.6 ms in place of 2.8 to 4.7.
  A large cluster already has the longer interval. Not kept.
- **A varint without branches** for the slot of a change: 15.4 and 17.4 ns a change against 15.7 and 16.8.
- **Huge pages for a builder's whole heap,** by `MADV_COLLAPSE`: 0.94 and 1.02 times another builder, against 1.03 and 1.02 without.

## What stands in the way
- **The dataflow is flat.** Its largest function is the prefetch instruction with 11% of a builder, and the next is `memmove` with 5%. The two larger options of [view-speed](view-speed.md) remain: `sku_sales` once, and only the head of a top-k in order.
- **One connection for all views** would save an estimated fifth of a builder with many caches, 1% of the fleet shape and 0.4% of the fleet.
- **The monitor thread** wakes ten times a second by design, since it alone preempts a goroutine on a sole thread.
- **A supervisor** cannot skip its ticks while its stream is healthy: it finds the pauses of its own process from their lateness.
- **A node's settings** stay with the first gateway that was current at its start. About half of the idle nodes followed one of another region.
