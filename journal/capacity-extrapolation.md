# One billion keys, and ten times the traffic

**Problem.** Which limit does a cluster meet first as it grows? The [sizing rules](../docs/operate/deployment.md#sizing) at 4746816b give the following answer.

Neither has been run. The figures are extrapolated from a load of 3 M keys, in which a builder held 150 B for each key, from those rules, and from
[a run of the previous release](figures-0b00a3f/scale.md#large-data) with 60 M keys.

| at one billion keys | size | what it takes |
| --- | --- | --- |
| Each source member | 255 GB of rows | A disk of 520 GB. |
| Rebuilding one, at 60 MB/s | 70 minutes | Disk for the changes of that time: about 32 GB at 30,000 writes a second. **This is the first limit.** |
| One copy of the default views | Up to 150 GB of disk | Enough ranges of slots for [25 to 100 µs](views-on-disk.md#results) a write in each view. |
| A region's caches | 73 GB | 365 MB on each of 200. |
| The first load, at 200,000 rows of the mix a second | About 90 minutes | Temporary disk space of that size for `import`. Prices alone load at [500,000 a second](../docs/evidence/performance.md#loads-and-rebuilds). |

| at 20 M reads and 300,000 writes a second | limit | what it takes |
| --- | --- | --- |
| Writes | One Raft group orders them, and every member and gateway handles all. **This is the first limit.** | Larger transactions, or several clusters. |
| Nodes | 4,000 cores of caches and 1,200 of replicas, against a limit of 5,000 nodes | Larger nodes, such as 500 caches of 8 cores. |
| Streams | Each cache gets every change of its shard. | More gateways. Only they add connections to the source. |
| Escalations | 50,000 keys are 0.025% of those read. | Nothing helps: a lag of every gateway refuses nearly all reads whose budget it exceeds. |

## Three billion keys
This is arithmetic from the sizing rules after [the run of 821 nodes](full-fleet.md), and from the rebuild rate above. Rows of the mix were not rebuilt again since [sorted loads](sorted-loads.md), which moved 2.6 M small rows a second.

| | size | what it takes |
| --- | --- | --- |
| Each source member | 765 GB of rows | A disk of 1.5 TB, and five members. |
| Rebuilding one | 3.5 hours at 60 MB/s; 20 minutes if 2.6 M rows/s held for these rows | Up to 96 GB for the changes of that time. **This is the first limit,** because no other node holds every row. |
| Each replica, with 20 shards | 38 GB of rows | A disk of 80 GB. With less memory than that, [misses read the disk](../docs/evidence/performance.md#data-larger-than-memory). |
| One copy of the default views | Up to 450 GB of disk | Builders with [views on disk](views-on-disk.md), a pair for each shard. |
| A region's caches | 218 GB | 1.1 GB on each of 200. |

Beyond that, split the stores among several clusters.

## One thousand server cores
At 2 M requests/s the caches took 108 µs a request. The rules give a region of R requests/s R / 4,500 cores of caches, 0.3 times that of replicas, and 0.1 times of builders: about R / 3,200 in all.
Gateways and members add about 30 cores. So 1,000 cores serve three times 1.03 M requests/s, with one region lost. The machines of that run spent twice as much again on their network, and were fully fresh at 1 M on 1,206 cores.
