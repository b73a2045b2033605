# The wakeups of a lightly loaded node

**Problem.** In the fleet shape, the 16 nodes without clients took 0.7 cores for 300 writes and 1,800 fills a second. A
follower of the source had 1,500 context switches a second for 65 entries. No function of the product was above 3% of it.

## Roofline

A wakeup costs about 40 µs on these virtual machines, most of it in cache misses, and a packet 15 µs more to send. A follower
needs two wakeups for each entry (its arrival and its sync) and about 50 a second for watermarks, heartbeats and timers. That
is 180 a second, or about 15 millicores with its syncs and packets. It had 71, and has 46 to 50. It still makes 740 switches:
the monitor thread has 260, and the simulated delay one for each of its 126 packets.

## Result

Commits a775a344 and d3323e67, which also have changes to the caches' reads, each alternated with cd0fa5f on 32 cores that ran
nothing else. The first idle run of cd0fa5f waited 185 s for the host.

| | cd0fa5f | a775a344 | cd0fa5f | d3323e67 | target |
| --- | --- | --- | --- | --- | --- |
| Fleet shape: millicores of the 16 nodes without clients | 1,310 | 423 | not run | 442, 466 | 350, missed |
| Fleet shape: requests/s per core | 6,120 | 15,288 | not run | 14,664, 14,198 | 3 times, missed |
| The mix: requests/s per core | 16,328 | 24,017, 24,033 | 14,941, 17,755, 17,882 | 25,359, 26,603, 26,177 | 2.5 times, missed |
| The mix: read p99, ms | 7.2 | 16.9, 16.2 | 8.8, 6.6, 6.2 | 6.3, 6.1, 5.9 | |
| The mix: commit p99, ms | 119 | 131, 131 | 120, 118, 117 | 122, 122, 122 | |
| Cores of 416 idle nodes | 9.17 | 4.38, 4.52 | 7.87 | 4.13 | a third, missed |
| 100,000 transactions/s in one region, three members: read p99, ms | 10.1 | 8.5, 7.5 | 7.9 | 8.0 | 10, met |
| The same: cores | 9.1 | 5.9, 6.2 | 8.7 | 5.6 | |
| The same in three regions: read p99, ms | not run | 16.7 | not run | 11.2 | 10, missed |

A p99 is the mean of those of each second. The transactions are those of `load --write-rate 100000 --read-rate 10000 --keys 1000000`, whose checkouts add
10,000 reads a second.

## Single changes

Runs on one machine differ by 30%, so the time is given against that of the two loaded caches in the same run, before they
had one thread. The counts are from four cores, at 300 writes a second.

| change | gain |
| --- | --- |
| One scheduler thread while the node is light | The nodes other than those caches and their replica: 0.42 to 0.33 and 0.37 times the caches. Switches at the leader's gateway: 1,120 to 530. |
| The same on caches | 8 to 15% of the caches of the mix, in two pairs, at a read p99 of 5.9 against 5.4 ms and 6.8 against 7.7. |
| One timerfd for frequent timers, the next change, and idle subscriptions that wake only for watermarks. They were not timed apart. | 0.43 and 0.47 to 0.42. The timerfd also makes the simulated delays exact, so part of this, and of the 1 ms less in commit latency, is the simulation's. |
| A commit ends the leader's pause, and the next entry carries its index | Raft packets from the leader on virtual time: 284 to 137 a second. |
| A follower's request for a read index counts as its confirmation | Two messages in place of six, and one round trip less of age in its region. Its time was not measured apart. |
| The status's rates gather only their own counters | 11% to 5% of an idle cache. |
| A liveness poll gets four replies | 15 of an idle cache's 105 wakeups a second in a region of 40, by count. |
| A memtable's chains separate the tables of a slot | A scan's recent rows: 11.5% to 4.1% of a replica, in two different set-ups. |

**One thread.** With an idle second thread, the runtime wakes it for every goroutine that becomes runnable, also for the
first after a poll. No change to the program's goroutines avoids that. A fixed count of one had lost earlier
([scheduler-threads.md](scheduler-threads.md)), so the count follows the load: all threads return above half a core (0.8 on a
cache), after a late timer, and before known long work. A burst that none of these announce runs on one thread for up to 100 ms.

**The pause.** It is a whole fraction of the quorum's round trip, so each entry leaves when an earlier one commits. With a
follower's sync above an eighth of it the two do not meet, and the timer and the separate message return.

**The read index.** A leader needs a quorum that was in its term after the read began. With three voters, the follower that
asks and the leader are one. The request carries the follower's term in a field that earlier releases ignore.

## What failed

- **Regional relays that follow their readers' pace** if their upstream is local. It took the gateways of regions without
  readers from 25 to 14 millicores, but such a gateway lacked the last changes in an outage, and no longer noticed a slow upstream.
- **A cache's checkpoint on one thread** raised the mean of the seconds' read p99 in the mix from 7 to 16 ms. It now restores the threads.
- **One timeout for every pause** tied with the commit that it had preceded a round trip earlier, and lost half of the time.
  The estimate of the round trip also started at zero, and needed 10 s.
- **Slow polls whenever every candidate lags** delayed the last changes of a failed source. They now also need that none is ahead.
- **Idle watermarks every 90 ms,** to keep a shard replica below 100 ms. Its age still passed that, and there were a fifth more frames.
- The guess that time follows the switches. On four busy cores, 35% fewer switches saved 1 to 13%.

## What remains

| item | share | option, not built |
| --- | --- | --- |
| The Raft log's write and sync, with the monitor thread | 20 to 27% of a member | Direct I/O. An asynchronous sync would only move the time to the kernel's threads. |
| Frames of commits: 250 a second into the gateway, 200 out | 25 millicores | Timing them for the leader's next entry would save a third, by estimate. |
| Comparisons of histories, in JSON | 7% of a member | A binary form |
| One frame for each view and cache | 62% of an idle builder with 20 caches | One connection for all views |
| A cache's partition file | 4.5% of a cache at 30,000 writes/s | At that rate it is useful for 4 s of its 10. |
| Entries without a pause in one region | Syncs, system calls and the scheduler are 42% of a member at 100,000 transactions/s | A pause that follows the rate |

The mix is flat: a replica spends 22% on fills, 16% on partitions, 13% applying and 10% flushing, and a member 26% applying.

## Bypass streams

These changes lowered the source's packets in calm and not in a lag of the replicas, so `TestFailuresNearCapacity/replica-lag`
failed: 2,777 and 3,562 a second, against 3,538 and 3,645 in f7ede2a7. Two thirds of the rise were the frames of bypass streams.

| changes of bypass streams, one run each | calm | lag | ratio |
| --- | --- | --- | --- |
| The caches' base streams every 20 ms | 2,701 | 3,482 | 1.29 |
| All every 33 ms | 2,816 | 3,468 | 1.23 |
| All every 50 ms | 2,568 | 3,040 | 1.18 |
| All with the next watermark, or on demand | 2,446 | 2,669 | 1.09 |

The last was chosen first, inside the member's region, at a ratio of 1.148 against the test's 1.15. That was a mistake twice over. Without gateways, caches and builders use bypass
streams in health too, so every watch saw a change up to 100 ms later. Limiting it to members with ten or more subscribers left that cost in larger clusters, and the test's members have nine or ten.
One run had decided each of these forms, and seeds 1 to 5 of the last gave 1.03 to 1.43.

Counting the packets by link, service and kind of frame found these causes:

| cause | packets of the source a second | change |
| --- | --- | --- |
| The leader sent `1 + round trip / 18 ms` entries in each round trip. That is 31 ms here, and near 36 ms with the queues of a busy leader. Past that it sent three in place of two, and each entry is a frame of every stream. | 1,850 or 2,200 with gateways, in calm as in a lag | The count follows an estimate that rises over minutes. Queues lengthen the interval instead, up to 24 ms. |
| The load of the catalog exhausts the bypass bandwidth, so a random part of the streams avoids the members for a minute. The lag *displaces* those to the members. | 50 more for each stream with prompt changes | A displaced stream asks its local member for the idle pace, unless it has a watch or a budget under 1 s. Other streams are prompt at any number of subscribers. |
| Lagging heads still took each entry at once. | 300 | A head whose queue is older than the lag threshold asks for the idle pace. |
| Heartbeats followed the displaced streams. | 140 | They stay with the former upstream, until that has missed two. |
| A stall of 230 ms had each cache probe each member for 2 s. | 120, as a mean of 12 s | The probes end 400 ms after the last read that waits. |
| A member that refused a stream once lost it to a distant member for the whole minute. | 50 for each stream | The stream returns to its local member. |

| changes, each with those above | seeds | highest ratio of the source's packets | of its CPU |
| --- | --- | --- | --- |
| None | 5 | 1.43 | 1.41 |
| The count of entries | 4 | 1.39 | 1.36 |
| The pace of displaced streams and of heads | 8 | 1.13 | 1.15 |
| Heartbeats | 16 | 1.12 | 1.13 |
| Probes, and the return | 24 | 1.05 | 1.08 |

**The cost.** On a displaced stream, a read without a floor sees a change up to 100 ms later, at the same age, and one with a floor can wait for a local round trip. If the whole source fails during a lag,
heads and displaced streams can lack its last 100 ms of changes until it returns. That had ruled out slower heads before, but without them a lag in which every stream is displaced exceeds the limit.

On the final code, seeds 1 to 12 of all four scenarios pass. The highest ratios are 1.07 for the source's CPU, 1.02 for its packets and for any other role, and 1.27 for the read p99.
The lowest write rate after an outage is 277 against a limit of 276, but the offered rate itself has a deviation of 10. Seed 1, which the test uses, has 303 to 308.

| `watches --duration 6s`, three runs on four cores that also ran other tests | commit to change, p50 ms | p99 ms | other reads, p99 ms |
| --- | --- | --- | --- |
| `--caches 12 --connections 2000`, with the rule of ten subscribers | 58-61 | 109-116 | 10-23 |
| The same, now | 7-11 | 18-30 | 9-15 |
| `--caches 3`, with that rule, which did not apply there, and the data in memory | 5-6 | 69-117 | 36-96 |
| The same, now | 5-6 | 54-143 | 29-142 |

With three caches the p99 follows that of the other reads, so it measures the shared cores. Nine more runs with the data on a disk gave 39 to 289 ms. The 31 ms of a quiet host was not measured again.

**Why the checkout's path matters** is not proven. A run of this test exceeds its 2 GiB, so it has garbage collections, at times that depend on the build, and the overlay's numbers of pointers assume that no address is reused.
Two builds with equal logs diverged only late in the calibration, near the first collection. Any such difference used to select between the leader's two rates.
