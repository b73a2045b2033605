# Session floors under lag and after an outage

## Problem
Ejection and bypass followed each path's budget. But a commit raises the session's floor on its path and on every view over it, so a path with a budget of
10 minutes needs an index that is milliseconds old. With replicas 8 s behind and an overloaded machine, recommendations escalated 13,700 keys/s against
order status's 3,700, and up to 28% of the reads of `best_sellers`, which cannot be escalated, were refused.

## Changes
All together, at 20% of peak with 8 s of lag: no refusal on any path, and 59 escalations in 26 s. The gains below are each change's own, on virtual time.

| change | before | after | test |
| --- | --- | --- | --- |
| Every stream ejects at the tightest budget. A floor that the stream lacks opens the path's window. | No window until a quarter of the budget, or 10 s | 20 of 20 own writes read without a token | `TestFloorsOpenWindowOfLoosePath` |
| A value that was fetched for one floor is not stored ahead of the streams. | Its version raised the floor of each session that read it, which then escalated its own keys, and stored them | Other sessions keep their floors | `TestFetchForFloorDoesNotRaiseOtherFloors` |
| A read below its floor waits up to 1 s when a recovery is expected. | 72% of the reads after an own write were refused in the second after a restart of the source | 0 of 196 in the first two seconds, on real processes at 10% of peak | `TestFloorWaitsOnlyForRecoveringSource`, `TestOwnWritesAreReadWithoutTokensWhileLagBegins` |
| A refill under a window asks for the stream's position. | It asked lagging replicas for the session's floor, failed and escalated | No token needed | `TestRefillBehindWindowNeedsOnlyTheStreamsPosition` |
| A stream returns to its preferred upstream after 300 ms, with backoff. | After an outage streams took the first young node, often remote, and fills followed: read p99 was 85-99 ms for 3 s | Back within 500 ms | `TestFollowerEjectsLaggingUpstreamAndReturns` |

## When to wait
A read below its floor on an old stream should wait if the source has just come back, and be refused within 50 ms if the replicas lag and no token is left.
The stream looks the same in both cases: stalled.

| signal | outcome |
| --- | --- |
| The floor is only a little above the position | Rejected by reasoning: the backlog of an outage and the first second of a lag are the same size. |
| The first new floor after a quiet second | Rejected by reasoning: with few writes, every refusal under lag would wait. |
| Any source member answers and is old | Rejected by reasoning: a cut-off region would wait for every read of a session that has been elsewhere. |
| **A majority of the members answers, and none has been current for 1 s** | Chosen. The escalation links already carry each member's age. |

Opening every window at the ejection threshold was the simpler alternative to demand. It would send recommendations, the largest values, through
every lag even where no session reads its own.

## During a source outage
| problem | change | test |
| --- | --- | --- |
| Stock and recommendations kept filling while orders and prices were refused, and evicted them. At half of peak, 32.5% of the keys were filled after a 20 s outage against 25.4% before. | A full cache stores no new keys. Filling the refused paths in the background would also keep the mix, but sends reads to replicas that cannot answer them. | `TestLoosePathsEvictNothingDuringOutage` |
| The last acknowledged writes had reached only some replicas. Their ages were almost equal, so no stream switched, and 0.2% of the stock reads were refused for their floor. | A replica or builder that has stood still for 500 ms follows any higher position. | `TestLastChangesSpreadWhileSourceIsDown` |
| Each refused read took a goroutine, a lease and a call to the owner, only to learn that no member could serve. | It is refused on the connection's goroutine. | `TestOutageRefusesWithoutPendingRead` |

After the first two changes, at 15% of peak: stock was 99.99% fresh during the outage, and 32.1% of the keys were filled after it against 29.8% before.

At half of peak, the fetches above the calm share were 6.2% of the resident entries. Sampling the caches each second showed that none was a refill of an
expired entry: no stream was reset, and the entry count stayed at 610,000. In the second of the first watermark, 7.6% of the keys were counted as fetches from the
source, of which 24 arrived; the others were refused locally. Another 2.2% were cards computed from their inputs. In the next second the miss ratio was 5 points
higher on every path, probably because clients retry refused reads on the other cache. With the local refusals of [escalation-tokens.md](escalation-tokens.md),
the figure was 1.8% (tokens only) and 1.4% (members too), one run each.

Keeping a connection to three upstreams of each stream was tried for the loss of a view builder, and removed: the read p99.9 was 54, 54 and 93 ms with it, and 54, 54 and
84 ms without.
