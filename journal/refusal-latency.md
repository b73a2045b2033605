# Quick refusals under lag

## Problem
A refusal without a token should take under 50 ms. In `scenario lag-no-bypass --scale 0.5` its p99 was 73 ms, a round trip to another region, and
only in the first seconds of the lag. The first guess was the client's retries. A trace of each slow read's steps showed plain fills instead.

## Causes
One run each, before and after. The first three changes were measured only together.

| cause | change | p99 |
| --- | --- | --- |
| Frozen replicas stand at slightly different positions. A refill for a floor won on a remote one, that ejected both local ones, and every fill then crossed regions. | A search for a floor ejects nobody. | |
| The search asked three replicas in order of distance, and each held it for 100 ms. | It starts with one that was measured at the floor (`TestRefillStartsWithReplicaThatHasTheFloor`). | |
| A missing key was filled although no replica had its floor. | No fill (`TestFloorBeyondEveryReplicaCausesNoFill`). | 73 ms at half of peak; then 8 ms at peak |
| In `lag-delayed`, three refusals that another region could answer ejected a cache. Every other refusal then came from that region. | A cache that is alive is ejected only if it loses a third of its reads (`TestFewRefusalsDoNotEjectRegion`). | Unchanged at 82 ms; the p50 of the first two seconds fell from 30-38 ms to 1 ms |
| In a cut-off region, a refused read was retried in another region and waited the whole `ReadTimeout`. | A refusal waits 400 ms for a peer that answers nothing (`TestCutOffRegionRefusesLongBeforeTimeout`). | 2.5 s on separate machines; then 130 ms in `region-partition` |
| A garbage collection stalled the generator for 100 ms, which is 1% of the refusals. | See [scenarios.md](scenarios.md). | 64 ms; then 2.2 ms |

The same ejections sent commits through another region at the start of `lag`: write p99 was 1.57 times calm, and 1.27, 1.04 and 1.14 in three later runs.

A weight of 1 for a live cache's loss, against 8 for a silent one's, sent too many reads to a region that was stale on every path
(`TestStaleRegionIsReplacedWithoutRefusal`). The weight is 2.

## What remains
In the first 750 ms of a lag a cache cannot tell it from one replica's stall, so a read below its floor waits and searches before it asks for a token.
Those refusals take up to 0.8 s, or 1.2 s when a bypass stream is expected too. Cutting the wait was rejected by reasoning: it would refuse reads in every
failover and at the start of every bypass.

## After the redesign
With all gateways 8 s behind, the refusal p99 on 101 nodes was 453 ms. The two changes below, measured there only together, gave 38 ms.

- A session that had written waited 150 ms for its floor on each of three caches, although the stream was 8 s from it. A lagging stream is now awaited only for a floor that it
  would reach in 400 ms at its latest rate.
- Each cache had a circuit breaker of its own in the client, and each let ten retries a second through. They now share one.

Two ideas were rejected by reasoning. A retry budget that only successes refill never recovers in a region that stays stale after an outage. And a limit of 450 ms on every wait would meet the
target for the slowest refusal, which is 1.3 s at the start of a lag. But that start looks like a change of leader, in which the same reads are answered after 800 ms.

`leader-pause` then had refusals in 3 of 20 rounds. The shared breaker was the wrong guess: with it counting whole reads, two runs had 3 and 1. The paused leader's subscribers stayed with it,
because no member is younger until the election ends, and then needed 300 ms to find one and connect. They now leave a silent member for any that is as young. Two runs had no refusal.

## A refusal after 6.3 s

One refusal of the 827-node run took 6.3 s, although the Go client's `ReadTimeout` is 2.5 s. The run's timeline was not kept, so that request cannot be examined.

The client was the first suspect. `TestReadEndsByItsTimeoutOnCongestedConnections` offers 500 reads a second to a narrow link, busy caches, stale caches and batches that need a second round.
No read takes over 2.51 s, and the same test passes on 35b23f3, the commit of that run. No wait on the read's path blocks on a socket.
The test first required a read of over 1 s as evidence of congestion. Busy caches shed over 80% of the reads, and in 6 of 600 runs the longest took 992 to 1,000 ms. A majority of `overloaded` refusals now counts as evidence too.

The figure counts from the scheduled time. The generator queues an arrival for up to 3 s (`maxLateness`) while its requests in flight are at their limit, which a congested region causes. That allows 5.5 s
with a correct client. The other 0.8 s fits a generator without processor time, as the hypervisor withheld up to 31% from some machines, but that is an inference.
