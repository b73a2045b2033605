# Pacing streams in a large cluster

## Problem

854 idle processes took all 32 cores and never became ready ([node-process](node-process.md)). There were three costs.

- **Idle:** 144 watermark frames a second on a cache's six streams.
- **Any write load:** a frame every 4 or 8 ms on every stream, with or without a change for it.
- **Lag:** by the intervals in the code, about 800 status calls a second from each cache, and 50 probes of the source.

The third feeds on itself. One stall, such as the start, makes every cache poll, and the polls keep every cache behind.

## Decision

| frame or call | when it is sent |
| --- | --- |
| Changes | At once after a pause. Then once a tick: 4 ms for each 20 subscribers of the publisher, or for each 2.5 s of budget, up to 48 ms. |
| A position without changes | With the next watermark, or on demand. |
| A demand | When a read waits for a floor. It passes up every hop, and each sends at the 4 ms tick until that index is reached, or for 1 s. |
| A watermark | The first of each idle interval, counted in the watermark's own time. A timer at each hop would add an interval of age at each hop. |
| Probes, leadership watches, polls, redials | 2, 3 and 4 times further apart from 64, 128 and 192 nodes, like the idle interval. Polls ask one candidate of each role inside the region and one outside, and back off with the age. |

## Steps, at 835 nodes on 27 cores

One run each.

| change | result |
| --- | --- |
| Frames paced, and polls four or more times further apart | Not ready after 60 s, twice. All cores busy, a cache at 3.6%. |
| Polls sampled and backed off; surveys, source probes and redials too; niceness, below | Ready in 10 s. Idle 8.0 cores. |
| 1 ms of timer slack below the heads, on one machine. The runtime's monitor thread had a fifth of the samples under load. | Idle 7.1 cores. |
| Candidates listed less often; the tick's wait before a frame, not after it | Idle 7.1 and 6.5 cores: not separable from noise. |
| Heads exempt from the longer intervals | Before, 17% of order reads were still refused in the second second after an outage, because the heads' polls for the source had backed off. |

One region of the fleet (273 nodes), one run each. The second binary also has that day's changes to storage and commits.

| | before | after |
| --- | --- | --- |
| Idle cores: caches, replicas, builders | 3.7, 1.5, 1.3 | 1.1, 0.5, 0.4 |
| The same at 30,000 writes/s | 9.3, 3.3, 3.2 | 5.6, 2.9, 2.7 |
| Read p99 of each second at that load | 22-43 ms | 6-10 ms |

## What it costs a small cluster

Only the stream changes against their parent, 764f324. Median (range) of three alternating runs on a quiet 32-core machine.

| | before | after |
| --- | --- | --- |
| `visibility --keys 50000`, p99 in ms | 10.2 (10.0-10.4) | 9.8 (9.7-9.8) |
| `stamps --keys 50000 --duration 1s`, Zipf, held back, p99.9 in ms | 8.4 (8.2-8.4) | 3.7 (3.6-4.3) |
| `scenario calm --scale 0.3`, read after own write, p99 in ms | 13.8 (12.0-14.7) | 8.7 (8.5-8.8) |
| The same, cores of all roles | 9.7 (9.6-9.8) | 9.4 (8.9-9.9) |

## What failed

- **Niceness 10 and 15 for the nodes below the heads,** so that the source would run first. Under 3,000 reads and 1,000 writes a
  second the kernel left 570 threads runnable beside 42% idle time, and read p99 was 1 s. After `renice` to one value in the same
  run it was 10 ms. The wrong guess was page faults served by the host.
- **Pacing frames alone,** as the first row above shows. An earlier attempt had backed off the polls alone. It takes both.

## Considered and not built

| option | why not |
| --- | --- |
| Longer intervals at every size | A small cluster gains little, and would lose 60 ms of age, which a read with a tight `BUDGET` needs. |
| Demand as a period of eagerness, without an index | At the target each cache has about 30 reads after own writes a second, so every stream would stay eager. |
| One connection for all views of a builder | A slow view would hold up the others. |
| Tokens and commits through a regional proxy, to keep the source's sockets flat | Tokens are bound to connections, so a proxy would join the argument for P5, and fail with the layer that it is to replace. The sockets cost a member 50 MiB and 1-5% of a core. |
