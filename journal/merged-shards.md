# A cluster without heads

**Problem.** Six of the twenty full copies of the documented deployment were heads. Each needed a disk for every row and the processor time
for every write, so the largest machines below the source grew with the data. Every builder also depended on them.

| a head provided | now |
| --- | --- |
| A snapshot for a replica | Another replica of the shard, the node's own earlier store after a split, or a merge if its range has grown. |
| A snapshot and a long log for a builder | A merge. A builder needs every shard, because an input without a hash tag can be in any slot. |
| A gateway's start position | The lowest of the shards' highest positions in the region. Caches without a gateway converge on their own shard's. |
| The last changes and their age in a source outage | A merge. |
| Fills while a shard's replicas are down | The other regions' replicas of the shard, and then escalation. |
| Export and backup | A merge, on a replica that holds the settings row. |

## Where the shards are merged

| option | result |
| --- | --- |
| The subscriber follows every shard | Each needs its own upstream selection, probes and freeze detection, and the ages must be combined. A backup has no node certificate, so it would need a second implementation. Not built. |
| A gateway merges | Its log and watermarks are what a restart during an outage lacks. It is also the node that every read's freshness depends on. Not built. |
| **A replica merges** | Its own watermarks hold for every shard, because commit indexes are global. The subscriber sees one ordinary upstream, so no age arithmetic changed. The rows take one more hop. |

## A snapshot from several indexes

| option | result |
| --- | --- |
| Load each shard at its own index, and replay the log from the lowest | Every sink must accept rows from its future, and withhold answers until the highest index. A view's versions and PostgreSQL's staged rows would differ from those of a builder that followed the log. A backup has no stream to converge through. Not built. |
| Stop the shards at an agreed index | Delays their fills, and needs a timeout for a merge that dies. Not built. |
| **Each shard opens a snapshot now, and overlays its log up to the highest index** | One round trip more. The overlay holds the changes of the difference between the replicas, normally 100 ms of them. Sinks, the spool and the backup format are unchanged. |

Rows and later changes use separate connections. On one, the merge by key would have to buffer a shard's rows without bound to reach its changes.

## Details that the first design had wrong

- Reporting the merging replica's own watermark hides a lagging shard, so the subscriber never leaves. Reporting that of the merged position makes
  every catch-up look like a lag, so it hops. The watermark is that of the position which the slowest *holder* has announced.
- A status that only describes the merging replica would promise a log that another shard lacks. It asks one replica of each shard, and the others only if that one is unsuitable.
- Every shard has the status rows of PostgreSQL tables. I assumed that they follow the rows of their transaction. They precede them, so the first shard supplies them.
- A holder closed its connection one second after its last row had entered the socket. The next probe of a merge that was further behind reset the connection, and so a backup into a
  pipe of 4 MB/s always failed, as did the backfill of a slow builder. A publisher now leaves the close to its subscriber, or to the watchdog of its probes.
- A holder that waited for the index of a merged snapshot sent empty frames without a limit, so no timeout of the subscriber ended the wait. The simulation retired such a
  store in a move of slots, and a builder then never got its rows. The holder now fails when its store is replaced, or after 10 s without a new position.

## Cost

- A merged snapshot fails if any of its replicas does, and starts again.
- A shard that is lost in every region costs the source one snapshot for each of its replicas, and its misses escalate meanwhile.
- If source and gateways are lost together, shards can stop at different indexes, and no replica can go back. `--allow-stale` then saves some transactions in part, and says so.
- A head sent one scan at 256 MiB/s. Each shard now scans its part at once, and the merging replica has the same limit.

`scenario shard-loss --scale 0.02 --write-rate 500`, 48 processes on four cores, one run: every path stayed 100% fresh through each wipe, the restart of all
gateways and a split. The source sent 6 snapshots for the shard that was wiped everywhere, and none otherwise. With the source down and every gateway
restarted, a wiped builder served after 1.2 s. The checker found no violation in 845,000 answers.
