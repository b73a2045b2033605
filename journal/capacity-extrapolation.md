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
