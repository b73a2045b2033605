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

## A short stall is no partition
The rule above refused every floor after 450 ms, also in a stall of 600 ms, which cd0fa5f had served.

A hit behind the read must be answered within 500 ms, and replies keep their order, so the read must be answered by then too. In one execution the links are cut,
and in the other they gain 600 ms of delay. The cache receives the same bytes in both for those 500 ms, and has no value at the floor. So it must refuse in both.
That holds only if something waits behind the read, which the front end knows. It now passes that fact on, and any other read waits until its deadline.

| option | result |
| --- | --- |
| A flag that is set when the read starts | Rejected by reasoning: a command that follows 5 ms later would wait 2 s. |
| Look for a later command in each review | Rejected by reasoning: up to 25 ms, against a target of 10 ms. |
| **A channel that the next command closes** | The hit waits no longer than before. A forwarded read is first sent as blocking, and after a refusal again as not blocking, until that channel closes. |

The cost is that a lone read is refused after up to 2 s, instead of at once, during the first 2 s of a partition. HTTP notices only a request that has arrived with the read.

## What the argument for pipelines does not cover
A model-labelled check found it sound only for a hit that waits behind a floor on a cache that is itself stalled. It omits a receiving cache whose own links are healthy, as in the script,
and a pipeline in which no hit waits, where the early refusal gains nothing. `short-stall-refuses-pipelined-floors` is therefore an open bug, and no limit.

The first omission is now [fixed](bugs/short-stall-refuses-pipelined-floors.md). The script shows the second.
