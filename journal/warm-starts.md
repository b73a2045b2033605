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
passed the calm phase.

By the profile, the partitions of that region cost about 1.5 s of one replica core, so a p99 of 150 ms probably needs the checkpoint of entries. Cheaper steps are to take half of the
partitions from another region's replicas, and to keep the partition policy from making some 100 transfers a second that end as too large, as it did after these restarts.

## Under load on a 32-core machine
Three clusters ran side by side on ten cores each: 2 M keys, 50,000 reads/s from one client, two cores for the four caches of r1 (about 60% busy), and one for its replicas.
The second region had no clients, so its caches were cold and no use to delegate to. The design above was **90.6% fresh** for 20 s after a restart of the region, at a p99
of 1.6 s, and **66.6%** in a rolling restart. There were four causes:

- A replica ran 2 transfers beside 32 fills, and a busy core is shared by goroutine. Beside a sibling's fills it sent 8 to 18 partitions a second, although one costs it
  1.2 ms. It now runs 32, bounded by their bytes. The popular keys follow the partitions, and the policy plans nothing meanwhile.
- A read whose partition had arrived stayed behind the other postponed ones, and the client reached its limit of open reads. The queue is now swept every 10 ms.
- A burst of postponed replies made the client take the connection for congested, and hedges made each cache fill its sibling's keys. Replies now say that a cache is warming.
- A refused transfer told the caller only twice its limit. A scan now counts to at least 256 KiB. The peak fell from 338 to 15-130 a second, with the other changes.

Each cell is one restart of the region, in two clusters that were restarted every 15 s: the fresh percentage of those 15 s.

| variant | fresh | seconds for the partitions |
| --- | --- | --- |
| **One fill** | **100, 100, 99.98, 99.999** | 1.1 to 1.4 |
| One fill, without the sweep | 99.8 | 1.1 to 1.2 |
| One fill, without the state in replies | 88.5 | 1.6 to 1.7 |
| One fill, from the local replica only | 99.2 | 1.0 to 1.6 |
| Four fills | 99.8, 100 | 1.4 to 2.6 |
| Four fills, without the sweep | 97.2 | 1.0 to 1.7 |
| Four fills, without the state in replies | 98.4, 99.6 | 1.0 to 2.0 |
| Four fills, from the local replica only | 99.9, 100 | 1.6 to 2.0 |
| No limit on fills | 90.8, 99.2 | 2.9 to 4.4 |
| **The first restart of a cluster**: one fill, four fills | **67.8, 70.0** | 2.6 to 3.6 |
| The second, four fills | 80.0, 81.0 | 2.3 to 3.2 |

With one fill the whole warm-up took 1.4 to 4.5 s, at a p99 of 720 to 920 ms. Rolling restarts were 100, 100 and 99.2% fresh with one fill. With four they were 88.2 and 97.8% as a
cluster's first events, and 99.9 and 100% later. Two splits with four fills were 100 and 97.5% fresh. The order was not randomized, and most variants have one or two runs.

**The target is still missed.** The first restarts followed the load of the catalog by a minute, and had not recovered after 12 s: the replicas stayed saturated by 117,000 filled
keys a second, against 20,000 when calm. The suspects are the replicas' cold row caches or uncompacted tables, and hedges to siblings once the warm-up has ended. Reporting the state
until fills are quick again was built and removed: its only runs were on a starved host, so it had no measured gain.

## Partitions from the cache's own disk
No tuning can reach the target while four caches need 1.5 s of one replica core, so the checkpoint that was rejected above is now built, for partitions only. Its two objections were:

- **Answers would depend on a file.** Each partition is stored as a transfer with its index and lineage, and passes the checks of a peer's reply. The stream starts at that index.
- **It rewrites the cache.** It is renewed after one commit for every 512 bytes, so its cost follows that of the stream, and an idle cache writes nothing. That cost was not measured.

Saving only at a clean stop would not help after a crash. Each partition is installed as the stream passes its index, because a later join scans the whole replay once for each.

One cluster on four cores of a busy machine had 2 M keys and 8,000 reads/s. The four caches of r1 shared one core, and were restarted every 20 s with the variants in turn.
Each cell is those 20 s. The checker found no violation, and the calm p99 was 179 ms.

| variant | fresh, % | p99, ms |
| --- | --- | --- |
| From the replicas | 99.75, 100, 100 | 1,750, 1,430, 1,110 |
| From the disk, and misses share one fill | 100, 100, 95.8 | 274, 442, 971 |
| **From the disk, without that limit** | 100, 100, 100 | 178, 217, 373 |

The warm-up of one cache took 3.6 to 3.8 s from the replicas, and 1.5 to 3.0 s in the last variant, of which reading 18 MB on the shared core was 0.6 to 1 s. In the run of 95.8%,
the window was trimmed during that read. The trim now waits. **This has not run at 65% of capacity:** at 12,000 reads/s these cores failed the calm phase.
PostgreSQL is left out, because its table statuses were not tested across a restart.

`restarted-caches-refuse-reads` had also counted the reads of the 170 ms in which no cache ran. Without those, and with a replica that gets 5% of its time, 4,176 reads of prices
were refused before, none with the file, and 391 with empty disks (one run each).

**Commits alone do not measure a replay.** An import of 600 MB is 600 commits, so it neither renewed nor invalidated a file of 0.6 MB, and the restarted cache replayed it
and refused reads for 2.6 s. The file is now also renewed by the bytes of the stream. A cache that was down cannot know those, so its status call asks the upstream whether the log
after the file is within a size. Abandoning a long replay instead would need a jump of the position outside the stream's lineage check, and was not built.

## A change of `max_memory`
A second store would need both sizes at once, and a second stream. Instead the table reserves address space, and changes its limit in place. Only the page size, which bounds a value,
cannot change in place. It is constant from 256 MiB on, so below that the table is copied under its lock. A fixed page size would have kept a grown cache from holding larger values.
