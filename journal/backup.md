# Backup and restore

## Problem

The only way back from a lost source was a copy of its data directories. That keeps the cluster ID and repeats commit indexes: a
cache that survived, a session cookie, an `AFTER` floor or an `IFVERSION` can name index 500 of one history and be answered from
another. A new cluster ID stops the first two. A stock Redis client carries only the number, so the numbers must not repeat either.

## Where the rows come from

| option | result |
| --- | --- |
| Subscribe to a snapshot, as a replica does | Needs the node certificate, which an operator's admin token is not. |
| Scan through the caches | No single as-of, and it would evict the working set. |
| An HTTP route on heads and source members (chosen) | The stores already have snapshots at one index, and the route inherits TLS and the admin check. A head spares the source, and still has the data when the source is lost. |

A head lags, so "write, then back up" could miss the write. The route waits for a watermark younger than the request. With the
source down that wait fails, and the operator must ask for `--allow-stale`; a silent fallback would make a scheduled backup lose
acknowledged writes unnoticed. Export reads the same stream and only changes its format.

## Format

Frames with a CRC-32C over everything before them, and an empty last frame. One checksum at the end would let `export` print
damaged rows before it failed; independent checksums would accept a missing or reordered frame. The test flips a bit in every byte,
truncates at every offset, and drops and swaps frames.

## How the rows return

| option | result |
| --- | --- |
| Write the members' stores offline | Fastest, and never visible in part. Not built: Raft would start at log index 1 on a state that no log entry made, so a member that was not seeded, or that joins later and replays the log, would diverge silently. |
| Commit them to a new, running cluster (chosen) | Consensus sees ordinary transactions, any topology works, and the ID is new by construction. The partial states must be hidden (below). |

Each row is guarded by `IFVERSION 0`. A second run then needs no checkpoint, and a delayed transaction of the first has no effect. A system
row names the backup, so that a cluster with other rows, another backup or a finished restore is refused.

## Hiding a partial restore

At first the manual told operators to keep clients away. A key that was not restored yet read as fresh and absent, and an early
delete was acknowledged and then undone.

| option | result |
| --- | --- |
| Withhold watermarks | Ages only start to grow. A path with a budget of 10 minutes would serve the partial state for that long. |
| Stream the system row to the caches | Every filter, snapshot and bypass stream would need an exception for it, and a cache starts without a snapshot. |
| A flag in the settings, confirmed by every node before the first row (chosen) | Survives restarts as the configuration does. Settings can overtake a lagging stream, so the flag is replaced by a floor for all reads, not just cleared. |

## Which indexes

The first transaction of a restore raises the commit index; it is the only change to the state machine.

| first index | result |
| --- | --- |
| the backup's as-of + 1 | Repeats every index that the original gave after the backup. |
| as-of + a large constant | Two restores of one backup, such as a drill and the real one, repeat each other. |
| random, 63 bits | Often below old floors or far above the next restore's, and not exact in JavaScript. |
| microseconds since 1970 (chosen) | Ordered across any number of restores, and below 2^53 for two centuries. It trusts one wall clock, once; a value at or below the as-of is refused. |

Keeping the rows' versions was considered and dropped: an old `IFVERSION` would then pass on a row whose later write was lost.
The price is eight bytes for each index on disk and on the wire, where a young cluster needs four or five.

Credentials are not restored, because one that was revoked after the backup would work again.
