# Leader election timers

## Problem
Writes must resume in a median of under 1 s, and watermarks well inside the 2 s budget, across round trips
of 30 to 80 ms. Raft's timer is uniform between one and two timeouts, and a split vote costs another round.

## Choice
Only a leader ticks raft. The other members follow their own timers, in ticks of 25 ms that stand still
while the process is stalled:
- the lease ends after 350 ms of silence; the first member in name order campaigns after 425 ms, each next
  one 125 ms later;
- a closed connection to the leader shortens the 425 ms to 50 ms, and pre-vote makes a wrong hint harmless;
- of two pre-candidates, the one with the older log, or else the later name, yields;
- heartbeats and votes have their own connection, so they never queue behind entries.

Raft's own timer was rejected by that arithmetic, not measured, and the parts were not measured one by one.

## Numbers
`TestFailoverDuration`, virtual time, 20 failovers each, round trips 30/60/80 ms, fsync up to 5 ms:

| Fault | Members | Writes, median | Writes, max | Read index on every member, max |
| --- | --- | --- | --- | --- |
| kill | 3 | 380 ms | 410 ms | 523 ms |
| kill | 5 | 210 ms | 230 ms | 280 ms |
| silent partition | 3 | 750 ms | 760 ms | 879 ms |
| silent partition | 5 | 580 ms | 600 ms | 650 ms |

`figures-0b00a3f/README.md` has the figures for real processes, which are 85 to 195 ms higher. Not measured: flapping on a loaded 2-core machine. Check-quorum needs round trips under 1 s.
