# Comparing upstreams

## Problem
A stream left its upstream only past the lag threshold, or after 230 ms of silence. A gateway that stops for 67 ms in every 100 ms stays below both, and so does
a bypass stream that gets 5% less bandwidth than it needs, for seconds. Reads after an own write paid: their p99 was 478 ms in the second case.

## Options
| signal | result |
| --- | --- |
| Lower thresholds | Rejected by reasoning: distance and load move every candidate alike. |
| Poll every candidate steadily | Rejected by reasoning: it is idle cost for every stream of the fleet. |
| The round trip of probes | Rejected by reasoning: a probe answers a frame, so it always finds upstream running. |
| Prefer replicas to members | Not built. It adds a hop to every stream, and a move at the onset of each replica lag. |
| A frame says that it has waited for bandwidth | Kept. Read-your-write p99 fell from 478 to 8 ms. |
| After a late demand, time a sibling's status against the stream | Kept, but alone it moved 1 of 14 subscribers of three slowed gateways at 300 writes/s: few streams have demands. |
| The same, also when upstream reports a queueing delay | 10 of 14 moved. Commits arrive in groups, so most samples found both nodes at one position. |
| **The same, and else compare the latency of two status calls** | 10 of 10 moved within 7 s. |

The counts are from single runs of `freshpath-benchmark scenario slow-gateway --scale 0.01` on four cores.

## What failed
| attempt | result | replaced by |
| --- | --- | --- |
| Subtract 2 ms from every lead | Samples without information erased the sum, and a gateway at a third of its speed kept its caches. | A dead band of 2 ms. |
| Sum positive and negative leads alike | With two equally jittery upstreams the sum is a random walk, and the stream moved within seconds. With negative leads counting eight times it still moved in 18 of 20 simulated minutes. | Also deducting the call's round trip (5 of 30), and half of it again as a margin (0 of 40). |
| Probation polls every 100 ms | They ran in phase with a stutter of that period, and the stream returned to it. | 37 ms. |
| Compare every region in turn | Four of five calls crossed regions without a chance to win. | Only after a wait that exceeds the round trip. |
| Compare at the first report of a delay | The end of a lag triggered it everywhere: 0.26 of the calm traffic in the following outage, against 0.23. | The report must last 600 ms. |

## Own pauses
A resumed cache counted its pause as silence of its upstream: 12 caches ended 60 subscriptions after one pause of 3.5 s, and now end none. A grace period after each pause
was the simpler design, but a node that stutters would then never detect a dead peer. The detectors subtract the lateness of their own wakeups instead.

## Cost
A stream with late demands makes two status calls a second at least, and up to 80 while a candidate keeps leading. An upstream that lags but answers promptly passes its probation, so only the doubling
avoidance limits the returns to it. Commits still leave a gateway only if another is 100 ms faster. A lossy link is left only by a stream whose reads wait.
