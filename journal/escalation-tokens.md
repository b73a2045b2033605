# Escalation tokens

## Problem
Arrivals at the source must stay within `max_rate` in every one-second window. A limiter on the source refuses too late, and tokens
that expire by time let requests from a slow link arrive together with their replacements.

## Choice
Each member owns an equal share of the tokens. A token is free, held by a connection, or cooling for 1.01 s after its request arrived
or its connection closed. A member starts with all of its tokens cooling, because its previous process may have spent them.

The rejected options were rejected by reasoning. They were not built or measured.

| question | rejected | chosen |
| --- | --- | --- |
| A returned token | Cool it too. Each recall would idle the token for a second, which at a rate of 1 or 10 is the whole cap. | Free at once. The return travels in order on the token's own connection, and the member lowers the balance first, so no arrival can use it. |
| Demand | "Send n more" is served twice when it crosses a grant. | A cumulative limit per path. |
| Sharing | Recompute an allocation over all caches each period. | Stride scheduling over paths by weight, round robin over connections, only while demand is unmet. |
| Overload | Grant everything that is free: a burst each second, with a light path starved in between. | A quarter of the share at once, and the rest paced. |
| First escalation | Only a standing grant, which a small cap cannot give every cache. | A standing grant from the surplus, and a wait of up to 20 ms for a near member unless such a wait failed within the last second. |
| Bypass ticket | Count it when it is issued, so that delayed subscriptions could arrive together. | The ticket holds its token until the subscription arrives, or for 5 s. |

An idle cache sends one frame to each member every 5 s.

## Measurements
Virtual time, three regions 60 ms apart: `go test -v -run 'CapHolds|FollowDemand' ./internal/replication/escalation`.

| case | result |
| --- | --- |
| Overload with caps of 1, 2, 10 and 3,000, first 5 s | 1, 2, 9 and 2,713 arrivals/s |
| The same through delays, partitions and restarts | no one-second window above the cap |
| The same with the negative control `no-escalation-cap` | busiest second 133, 178, 143 and 26,274; the test fails |
| One of 12 caches asks for half of a cap of 6,000; three are cut off with their standing grants | 2,994 of 3,000 keys/s |
| It asks for three times the cap | 5,527 keys/s, and a light path on another cache gets 100 of 100 |

## Changes of the members
Shares follow each member's own copy of the topology. A member that was cut off while the others removed it kept its third, and they
took a half each: 762 arrivals in one second under a cap of 600. The settings are data in the source, so a member's age bounds how old its copy is.

| option | outcome |
| --- | --- |
| Grow a share when every old member has acknowledged | Rejected by reasoning: a member is usually removed because it does not answer. |
| **A member over 3 s old voids its tokens, and a share grows 3.8 s after a change, and then cools** | `TestCapHoldsWhileMemberMissesChange`: no window above the cap. |

The cost is that a member without a quorum no longer serves escalations of loose paths after 3 s. Its replicas hold the same data.

## Inputs of view rows
A card's inputs belong to two paths. When only one had tokens, the row was refused after a round trip to the source. Each path now sends the same
share of its keys. With bypass off at 15% of peak, the p99 of refusals without a token fell from 84.5 to 72.7 ms (one run each), which is still above 50 ms.

## Limits
- A member that is down takes its share with it.
- No member grants a token in its first second.

## Refusals past the cap
`freshpath scenario lag-no-bypass --scale 0.5 --duration 8s` refuses 30,000 requests a second. One run for each row, which includes the rows above.
The last two runs had a busier machine (calm read p99 13-17 ms against 6-8 ms), and their catch-up was 88% fresh against 94-96%.

| change | p99 without a token | in its last 6 s | other refusals | orders fresh |
| --- | --- | --- | --- | --- |
| Before. The caches overloaded when prices passed their budget. | 934 ms | | 1.06 s | 12.1% |
| For 5 ms after a refusal, a table's keys are refused on the connection's goroutine. Small reads get all tokens or none, and a read without one does not wait for shared leases. These were not measured apart. | 72 ms | 27-29 ms | 95 ms | 13.2% |
| No wait for a grant while refusals continue | 63 ms | 23 ms | 86 ms | 13.6% |
| The client does not hedge a cache that is at the cap. The hedge's refusal had ended reads that held tokens. | 76 ms | 15-19 ms | 108 ms | 15.4% |
| Nor does it eject that cache | 72 ms | 10-14 ms | 97 ms | 15.6% |

The target of 50 ms is missed in the first 11 s. The last two changes were aimed at that period, and the guess was wrong: there it is the fills that
go to another region (recommendations have a p50 of 34 ms, and orders, which are not filled, 2.6 ms). The likely cause is that the replicas stall at
different positions, so a remote one wins the refills for floors, and the cache ejects its local ones for up to 3.2 s.

All or nothing for every read up to a standing grant failed: the tokens that each cache held while it collected enough lowered the use of a cap of 3,000
from 2,713 to 2,083 a second. It also starved a cache that had not yet learned of a lower cap, so it needs a recent read that was covered.

## Reads of 180 keys
One member answers a whole read, so a share of 2,000 serves 11 such reads in each cycle of its tokens, or 10 beside another cache. A cycle is the reissue delay, the round trip, and the wait
for the next read. `TestTokensFollowDemand` reached 5,364 keys/s against its original limit of 5,415. Rounding demands or grants to whole reads changed nothing, and keeping
partial balances through a recall gave 5,184. The reissue delay was 1.01 s, where the tolerated drift needs 1.0045 s. With that, the original limit holds.
