# Handing over from a slow leader

## Problem
A leader at a third of its speed misses no heartbeat, so it stayed, and the write p50 rose from 46 to 134 ms.

## Options
| signal | result |
| --- | --- |
| Commit latency against its past | Rejected by reasoning: load and distance raise it too, and it says nothing about the successor. |
| Followers depose a leader with late heartbeats | Rejected by reasoning: an election costs more than a transfer, and a slow follower would start one. |
| The lateness of Raft ticks, compared between members | Built first: it handed over after 2.5 to 3.6 s. Ticks then moved to a grid of 100 ms, the usual period of a CPU quota, where a stutter can hide. |
| **The lateness of a timer with random phases, while the log grows** | Kept. It adds 25 wakeups a second to a member that writes, and none to an idle one. |

Members that are all slow report equal delays, so nothing moves. If leading is what saturates a member, each successor would hand over in turn. Such a member is fast again
two seconds later, unlike one on a slow machine, and then reports its delay as a leader for a minute or more.

A slow disk was left out, because the other members form a quorum without the leader's. That was wrong: the reply waits for the leader's own sync. [The lag](caught-up-members.md) now covers it.
