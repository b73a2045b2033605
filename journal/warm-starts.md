# Warm starts

**Problem.** A cache that restarted, joined or took new slots was empty, and a change of `max_memory` emptied all caches at once. With every cache of a region restarted at 65% of its
capacity, cd0fa5f was 95-98% fresh and took 33 s to warm up. Its failed fills escalated, and took the source to its cap.

## What is copied, and from where
| Option | Outcome |
| --- | --- |
| The entries of a peer | Not enough. A sibling holds the other half of the shard, and another region has other shoppers. |
| A checkpoint of the entries, and the stream from its index | Not built. It is the fastest by arithmetic, about 50 ms for 36 MB. But it rewrites the whole cache within each minute of a gateway's log, and answers would depend on a file. |
| A checkpoint of names on the cache's disk | Not built. A pod loses its disk. |
| A checkpoint of names on a replica, and the peers' names | Chosen. The rows come by the ordinary transfers and fills, so no new path leads to an answer. |

## What failed
These runs had 2 M keys, four caches of 36 MB, and all replicas on one core, on a machine whose other load made some calm phases fail too. They show causes, and are no comparison.

- **Keys alone** loaded about 550,000 keys in 13 to 15 s. Even sorted, a key costs a replica 3 to 10 us ([storage-reads.md](storage-reads.md#sorted-reads-and-the-disk)), and a row of a partition about 1 us.
- **A warm-up beside unlimited fills** starved. Transfers got 8% of the replicas' core and point reads 47%, and 590 partitions took over 10 s. So reads now share four fills until the partitions are in,
  and are looked up again when their turn comes.
- **An interval of 500 times the scan's duration.** On a busy core the scan's wall time made that minutes, and the checkpoint had 100 of 600 partitions. It now follows the number of entries.
- **Four transfers at a time**, as in the background, left the replicas' core 26% idle, because each waits for the stream to reach its index. A warm-up has 32.

A warming cache does not send its reads to its sibling, which has room for only its own half and fills from the same replicas.

## Result
`scenario cold-region --scale 0.03` was 100% fresh and warm in 0.16 to 0.38 s, with no escalation in the one run examined, with and without disks, in three runs. Its caches have only 1 MiB.

**The target of 99.99% at 65% of capacity is not shown.** With 2 M keys at 12,000 reads/s, on four cores of a machine whose load average was about 100, wiped caches were warm in 5.7 to 6.0 s and
sent nothing to the source. But the next 20 s were 92.7% fresh, at a p99 of 1.55 s. The calm p99 was 1.28 s there. On ten starved cores at 50,000 reads/s, neither the earlier commit nor this one
passed the calm phase. So the limit on fills has no measured gain of its own yet.

By the profile, the partitions of that region cost about 1.5 s of one replica core, so a p99 of 150 ms probably needs the checkpoint of entries. Cheaper steps are to take half of the
partitions from another region's replicas, and to keep the partition policy from making some 100 transfers a second that end as too large, as it did after these restarts.

## A change of `max_memory`
A second store would need both sizes at once, and a second stream. Instead the table reserves address space, and changes its limit in place. Only the page size, which bounds a value,
cannot change in place. It is constant from 256 MiB on, so below that the table is copied under its lock. A fixed page size would have kept a grown cache from holding larger values.
