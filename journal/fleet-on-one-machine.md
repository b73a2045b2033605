# 841 nodes on one machine

**Problem.** `scenario fleet` [missed 13 of 31 targets](final-audit.md) in one run, and did not become ready in another. A rolling restart took one node at a time.

## What saturates

134 idle nodes take 1.6 of 4 cores. With 700 reads and 100 writes a second they took all four, and stayed there. `perf`, by goroutine, showed a loop:

1. A gateway or builder has the same share of a busy machine as each of the caches that it feeds, so it lags first.
2. Every stream below it passes the lag threshold. Each then polls for a better upstream, and surveys six peers and three upstreams.
3. The caches' time rose from 0.9 to 2.6 cores, which keeps the gateways behind.

On separate machines those polls are a few percent of a cache's requests. Here they are most of its work.

## Changes

One run each, on four cores of a busy machine.

| change | result |
| --- | --- |
| Caches and shard replicas get a niceness of 8 among 100 or more nodes. Gateways get two threads. | The same processes and load, before and after `renice`: 97.4% of the reads fresh with no idle time; refusals in one second of 20 (0.5% of one path), with 0.6 cores idle. |
| A view's survey pings no upstream. | Not measured apart. Surveys and their answers were about a tenth of the saturated profile. |
| **Reverted:** a view's survey starts only at half of its budget, or for a read that needs a peer. | The first read with a floor was refused before the survey had a result (`TestLaggingCachePassesReadsToCurrentPeer`). |
| A node keeps the encoding of the settings that it received. | It had sorted and encoded the whole topology twice for each change: half of 17 ms for each of 134 nodes, and linear in the fleet. The last nodes adopted a change after 2.2 s, past the grace period, and 18 reads were refused. Not measured apart. |
| `cluster restart` takes one node of every shard. | About 60 batches in place of 841. The rule for a batch already existed, behind `--parallel`. |
| Builders start after the replicas. | Without heads they would otherwise all take their snapshots from the source. |

Restarting by machine was not built. A machine holds several roles of several shards, and nothing keeps two copies of one shard off it, so it needs the same rule.

## Result

`--scale 0.02 --write-rate 300`, on 32 otherwise idle cores, one run of each scenario. No run had a violation.
Both had the survey on demand that was reverted afterwards, and were not repeated without it. The earlier release was not run at this load.

| | |
| --- | --- |
| Start | 21.8 and 13.6 s |
| Calm read p99 | 5.6 and 4.9 ms |
| `fleet` | 31 of 32 targets. With every gateway 8 s behind, stock was 99.87% fresh for sessions that had not written, against 99.9%. |
| `status`, `config apply` | 0.35 s and 4.5 s, without a refused read |
| Rolling restart | 151 s. **One read of an order was refused**, of 349,000 in the run, in a second with a p99 of 319 ms. Its cause was not recorded. |

## What remains

- 137 nodes on four cores of a machine with a load average of 80 met only 16 of 32 targets, before the change to the surveys. The loop is damped, not gone.
- A status call is JSON, whose decoding is 5% of the saturated profile.
- A stream without readers searches for an upstream as fast as one with them.
