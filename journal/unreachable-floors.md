# Floors that a stream cannot reach

## Problem
A session arrives in a partitioned region with a floor from elsewhere. Its read waited for the lag threshold, escalated for 460 ms to a member that was
cut off too, and then waited again until its deadline, because a stalled stream within its budgets looks like a change of leader. Redis replies keep their order, so a hit behind it took 2,008 ms, and every such read paid that again.

## Options
| option | result |
| --- | --- |
| No second wait | 1,180 ms, and a change of leader refuses reads. |
| One deadline of 500 ms for every floor | Rejected by reasoning: a paused leader is replaced after 425 ms plus an election. |
| Refuse once an escalation has failed | Rejected by reasoning: it fails during an election too. |
| Delay the escalation until the stall has lasted 450 ms | Built first. A read that arrives later still started one, so by its timers it would take 610 ms. |
| **Wait while a quorum is reachable, and cancel the escalation otherwise** | 440 ms at the onset, and no wait afterwards. |

The escalation links already reach every member, so they supply the fact, and a gateway passes its own on. They are probed only while a read waits for a stalled stream.
A member with a recent watermark also counts as a quorum, so a cache that reaches only that one still escalates.

## What failed
The first build took 590 ms. The last watermark before the partition had waited upstream for a keep-alive frame, and restarted the stall 150 ms late.
A watermark now ends a stall only by as much as it is younger than the previous one.

## Cost
When the whole source fails, its last changes can have reached only some nodes. Reads with those floors used to wait until the streams had spread them, and now
have 450 ms. So a stream with an open demand searches after 230 ms without progress, and takes any higher position.
A sole member that restarts is an outage, not an election: such a floor is refused until it is back.
