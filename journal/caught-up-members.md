# Members that have caught up

## Problem
A member counted as healthy if it answered heartbeats, which wait for neither its disk nor its applier. Six bugs followed: a stalled member was chosen as a successor,
won an election, counted toward a removal and passed `/readyz`, and a leader with a slow disk or without clients kept its role.

## The test
The *lag* is the time for which a committed entry waits until a member has synced and applied it. Heartbeats carry the leader's commit index, so a member that receives no entries knows it too.
A member has caught up while its lag, and the duration of its current sync, are at most 1.5 s. The leader also times the acknowledgements with the same meter, because an earlier release reports nothing.

| decision | rule |
| --- | --- |
| Successor, promotion | The member has caught up. |
| Removal | A majority of the voters that stay has caught up, and has the entry of that topology. |
| Election | A member that is behind campaigns last. |
| Readiness | A member that is behind is not ready. |
| Hand-over for lag | The leader's lag exceeds three times another's highest of the last 3 to 6 s, plus 0.5 s. That must last 3 s, unless the lag exceeds 2 s. |
| Hand-over for clients | For 3 s, the leader has at least a quarter fewer caches and gateways than another member. Or it has any fewer for 15 s, and the other is no slower. |

None of this changes what raft accepts, so no promise of safety depends on it. The new values use fields that raft leaves empty and that earlier releases ignore, so they need no cluster version.

## Options
These were compared by reasoning. The tests of `caught_up_test.go` hold the cases.

| option | why not |
| --- | --- |
| A distance in entries | An entry has between a few bytes and 128 MiB. |
| `Match` alone | It misses the applier, and a member needs its own answer for an election and for `/readyz`. |
| Only the lag behind the commit index | With equally slow disks, the two members that form the quorum have none, and the third would always hand over. So a member reports the duration of its sync too. |
| The leader's own sync as a reason, as before | If that sync delays the commit index, the quorum needs the disk under any leader, and the election needs it too. With equally slow disks it moved the leadership without end. |
| A member's age for readiness | Every member would fail during a source outage. |
| Followers relay commits | It adds a hop to the conversion of deadlines, on which the order of writes depends. |

A member that has handed over for its lag reports that lag for a minute, so a load that slows whichever member leads moves the leadership once for each member and minute at most.
No hand-over for a lower priority goes to a member that would hand back: a successor must not have a much higher lag or far fewer clients, unless the leader has stalled.
