# Keeping bulk feeds out of checkout's way

The rules of "Lag downstream" and "Queues outside the leader's window" have been replaced by [write flow control](write-flow-control.md).

## Problem
The log and the state machine are first in, first out. Whatever a feed has sent to the source is in front of the next
checkout, so the excess must wait on the cache. A fixed limit cannot work: 100,000 rows/s need about 2 MB in flight between
regions, and on a local network that much is a queue of 100 ms.

## Options
`TestBulkFeedDoesNotDelayCheckout` simulates a source of 100,000 rows/s behind a fixed latency, with a feed that keeps
30,000 rows pending. The figures are the slowest checkout, for a feed of 1-row and of 500-row transactions.

| window | latency 10 ms | latency 100 ms | feed rows/s |
| --- | --- | --- | --- |
| grow by half while the delay is low, shrink by a third when it is high | 23.9, 37.0 ms | 297, 297 ms | 95,000-100,000 |
| **delivery rate x (1.4 x base latency + 2 ms), paced** | 16.3, 20.0 ms | 140, 142 ms | 97,000-100,000 |

The first reacts two round trips late and overshoots. The second cannot ask for much more than the source delivered.

The base latency excludes the time queued at the source, which each reply reports. Otherwise a standing queue would become the
new base. The first version counted only the quorum round trip as base, and not the disks; on a loaded machine it held the feed
to 41,000-45,000 rows/s. The base is now the time until an entry reaches an idle state machine, at most 15 ms above the quorum
round trip. The gain of that change alone is not known, because the later runs had an idle machine.

## On real sockets and disks
`go test -run '^$' -bench CheckoutBesideFeed -benchtime 5000x ./internal/role/source`, loopback, three runs.

| feed | feed rows/s | checkout p50, ms | checkout p99, ms |
| --- | --- | --- | --- |
| none | | 1.7, 1.3, 1.4 | 5.3, 2.7, 2.8 |
| 100,000 rows/s | 94,700, 99,900, 99,900 | 3.1, 2.2, 2.6 | 8.1, 6.8, 7.0 |
| unlimited | 126,000, 120,000, 110,000 | 2.5, 2.6, 2.8 | 7.3, 7.7, 7.4 |

The target is a p99 within twice the calm one. On loopback the ratio was 1.5, 2.5 and 2.5: the feed adds 3-4 ms, about the
time to apply one or two of its transactions, and a transaction cannot be split. 

## Real processes, three regions 30 to 80 ms apart
`freshpath scenario feed --read-rate 20000`, with 30,000 writes/s and all 18 nodes on one busy machine; one run each.

| data on | duration | feed rows/s | checkout p99, calm and with the feed | ratio |
| --- | --- | --- | --- | --- |
| one shared disk | 24 s | 57,300 | 109 ms, 272 ms | 2.5 |
| tmpfs | 18 s | 94,900 | 102 ms, 218 ms | 2.1 |

The shared disk is most of the missing throughput: the window gives way when syncs slow down, as it should. The leader used 1.1
cores in a profile at full peak, 0.3 of them for applying. On tmpfs each second's write p99 was 133 to 201 ms, apart from the first two
seconds and the last ones. After about 15 s both runs had fills refused on the caches, with streams under 300 ms old; resized rows
were churning the replicas' row cache. These figures are from before that fix.

### What the disk does
The same command for 30 to 36 s, with `/proc/diskstats` and `/proc/meminfo` sampled each second. One run each, while other work
loaded the machine, so small differences mean nothing.

| stores | feed rows/s | checkout p99 / calm | worst second, rows/s | disk writes, MiB/s |
| --- | --- | --- | --- | --- |
| 16 MiB memtables | 53,000 | 6.7 | 4,000 | 850-1,700 |
| 64 MiB memtables | 80,000 | 2.2 | 39,700 | 650-1,200 |
| 64 MiB, and the change log synced every 4 MiB | 73,500 | 2.7 | 23,700 | 700-1,550 |
| the same, and an L0 threshold of 14-18 | 53,700 | 2.25 | 29,500 | 500-900 |

Two things limit the feed. Twelve stores flush and compact about 1 GiB/s onto the one disk, and the Raft log's syncs wait behind
that: 3.6 ms on average, and 5% above 12.8 ms. And nothing syncs a replica's change log, so dirty pages grow by about 150 MiB/s until the
kernel's background threshold, 11 GiB here. It then writes them all at once, which took 6 s in the first run, with checkout p99 up to 946 ms. The
second run stopped short of that threshold, so its ratio flatters it. With regular syncs the dirty pages stay level. The last run
wrote less and was still slower, so the disk is not the only limit; I did not find the other.

`TestBulkFeedDoesNotDelayCheckout` was reviewed against the target by a model that did not write it. It runs on virtual time and
bounds the slowest checkout, which is stricter than a p99. Its calm latency was one unbounded sample, so that now has a limit too.

## Lag downstream
Above the lag threshold of the tightest budget, a cache limits bulk to 32 MiB/s, halved for each further quarter of the threshold,
down to 2 MiB/s (14,500 rows/s of 60 bytes). The rule has no state, and the floor keeps a feed moving when something else causes the lag.

That floor was for each cache. With 48 caches a load ran at 140,000 rows/s while the head replicas fell 15 s behind, so it now shrinks with the
number of nodes.

## At full peak
`freshpath scenario feed --no-check`, with 1 M keys/s and 30,000 writes/s; one run each.

| version | cores | duration | feed rows/s | orders fresh | checkout p99 / calm |
| --- | --- | --- | --- | --- | --- |
| Pebble's memtable | 27 | 20 s | 46,800 | 70% | 7.7 |
| Hash memtables of 64 MiB, the log synced every 4 MiB, grouping | 27 | 24 s | 54,200 | 74% | 11.8 |
| All of write-cost.md but the longer pause, and a cheaper read path | 27 | 30 s | 99,000 | 100% | 1.58 |
| With the two limits below, while the host took about one core | 27 | 90 s | 91,900 | 100% | 1.99 |
| The same (commit bcca930) | 32 | 120 s | 99,600 | 100% | 1.88 |
| Commit 6211751, with the history checked: no violation | 32 | 30 s | 91,500 | 100% | 1.94 |

The limit that the earlier runs did not find was processor time: once the machine is saturated, reads become more expensive and the overload
stays. So the second row shows no gain, and the third is past that threshold. The stores still write about 1.1 GB/s to the one disk.

## Past capacity
`freshpath scenario feed-overload --no-check` offers 1 M rows/s. The clients then held 2,000 transactions, 150 MB, in the connections that reads
share. Each waited longer than the hedge delay and the cache's timeout, so it was encoded and sent several times.

| version | cores | duration | feed rows/s | orders fresh | checkout p99 / calm |
| --- | --- | --- | --- | --- | --- |
| no further limit | 27 | 15 s | 126,700 | 80% | 14.6 |
| the window shrinks when the cache's sender wakes over 2 ms late | 27 | 21 s | 121,800 | 82% | 15.8 |
| a client keeps 8 MiB of bulk in flight, and hedges it after 2.5 s | 27 | 21 s | 101,600 | 100% | 2.38 |
| **both** | 27 | 21 s | 93,400 | 100% | 2.03 |
| both | 32 | 90 s | 110,700 | 100% | 3.96 |
| both, with the data on tmpfs | 32 | 90 s | 143,400 | 90% | 9.05 |

My first guess, that the caches lacked processor time, was wrong: the clients did. The gain of the scheduling rule is within the noise of single runs.

The miss of 3.96 comes from about seven seconds in which commits took 380 to 610 ms while reads stayed fast, which suggests the shared disk. The run on tmpfs
was meant to confirm that, and did not: without the disk's limit the feed ran faster, and reads were refused. So the back-pressure does not
yet protect reads when processors, shared by every node and the clients, are the only bottleneck.

The window now runs on the leader, without the rule on scheduling delay; see commit-path.md.

## Queues outside the leader's window
On the leader the window measures only the log and the state machine. The cache's window had also covered the cache, the network and the leader's
input, where both lanes share one connection, and the new credit put up to 16 MiB there.

Each link already measured its round trip. An attempt now carries the sum of its links' excess over their minimum. The leader divides the bulk
window by the mean of that, over a target. The bulk credit follows the delivery rate. Rejected by reasoning: a rule on each cache (the leader's
queue hides it, and 600 floors add up), and admission's delay (it sees no gateway or member).

`TestFeedBeyondCapacity`, 40,000 rows/s offered, from the second second, seed 1. The cost is half of the feed that a saturated node would carry.

| saturated role | write p99 / calm, before | after | feed rows/s, before | after |
| --- | --- | --- | --- | --- |
| members | 18.0 | 1.3 | 20,900 | 10,400 |
| gateways | 9.1, with refused reads | 1.9 | 26,400 | 9,800 |
| caches | 12.1 | **4.3** | 40,200 | 15,800 |

The caches miss the target, probably because they still receive all that the clients send. The gateways' ratio varies: 1.5, 1.6 and 3.1 on three seeds of a close variant.

Real processes on 8 cores of a shared machine, a tenth of the peak, 150,000 rows/s offered. Phases of 6 s in one run, with a calm checkout p99 of 125 ms:

| rule | feed rows/s | checkout p99, ms |
| --- | --- | --- |
| none | 117,000, 106,000 | 655, 405 |
| the smaller credit alone | 106,000 | 471 |
| with 5 ms of the disk in the base latency, in place of 15 | 94,000 | 557 |
| the credit and a target of 8 ms | 93,000 | 296 |
| 4 ms | 83,000, 78,000 | 253, 220 |
| **3 ms** | 82,000 | 208 |
| 2 ms | 57,000 | 163 |

A fixed target would hold a feed at its floor on a network with jitter, so the target rises to twice the delay that remains without the feed. The first
version learned that from the feed's own backlog, and the gateways' ratio reached 6.4. Larger equal shares of the credit gained too little to keep.

Learning only at the exact minimum window left a feed under 10 ms of jitter at 33 to 68% of its rate in 12 of 128 runs. Learning at up to four times that window cured it,
but raised the gateways' ratio to 4.1. The bound now grows with the target: all 128 runs keep 97%, and the ratios above are unchanged.

### On an idle machine the limit is the disk
I expected processors to explain the regression at full peak too. On 32 idle cores, with three runs of consecutive phases of 6 to 7 s:

| version | checkout p99 / calm at 100,000 rows/s | at 1,000,000 offered | rows/s committed of those |
| --- | --- | --- | --- |
| c8f533c, the window on the caches | 1.45, 1.55, 1.33 | 3.5, 1.8, 2.8 | 115,000, 130,000, 128,000 |
| the window on the leader | 1.73, 1.69, 1.45 | 4.2, 2.7, 2.7 | 49,000, 121,000, 64,000 |
| with a fixed target of 3 ms | 2.39, 1.31, 1.75 | 2.6, 3.4, 2.1 | 45,000, 88,000, 123,000 |

The overloads began 6, 30 and 12 s into the feed, so the rows are not comparable. In the slow ones half of the cores were idle, the mean route delay
was 1.5 ms, and the log took 80 to 110 ms at the median and 240 to 420 ms at p99. That points to the one disk under nine stores.
Dividing the window by the log's delay as well gave 1.7x at 83,000 rows/s (over 12 ms) and 2.0x at 115,000 (over 25 ms), beside 2.0x at 105,000 without.
That was one run on a busy machine, so it is not adopted.

The final rule has no run on an idle machine. `freshpath-benchmark scenario feed --duration 45s --no-check` at a load average of 40 gave 90,000 rows/s, 99.95% fresh
and 2.09x. Three runs on a virtual machine whose processors waited 156 to 313 s for its host gave 59,000, 36,000 and 84,000 rows/s at 8.5x, 4.1x and 1.6x, and
then 2.6x, 2.3x and 3.5x in the overload. The worst phase was 95.4% fresh. So neither scenario is shown to meet its targets.

On a machine that already refused 2.7% of the calm reads, the feed kept 59,000 rows/s while reads fell to 72% fresh. Probably the calm queue passed for jitter
and raised the target. In `feed-overload` there, the feed fell to 8,000 rows/s in the worst seconds, and the ratio was 3.6.
