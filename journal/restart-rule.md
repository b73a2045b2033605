# The restart rule

## Problem
Raft trusts its disk. With an empty or old one, a member forgets votes and acknowledgements. The model
(`internal/store/consensus/model_test.go`) shows four failures of plain Raft with 3 members and one rollback:
a lost entry, a heartbeat that commits past the log, two leaders in a term, and a stale read index.

## Options, each run through the checker (3 members, 2 terms, 1 entry, 1 restart)
| Rule | Result |
| --- | --- |
| Catch up, then vote | loses an entry |
| Restart nonce, with the member's own acknowledgement counted | loses an entry |
| Reports from a majority only | loses an entry |
| Reports, but voting again in the reported term | two leaders |
| Reports, but no floor on the candidate's log | loses an entry |
| Reports that leave out a leader's unsynced entries | loses an entry |
| One round of reports from all members | loses an entry |
| Nonce without the member, or two rounds from all members | no violation |

## Wrong guesses
I had argued on paper that the first committed version was safe, and it passed 300 seeds of
`TestRandomFaults`. The checker found two holes in it.
1. **Votes for a dead process.** A campaigns in term 1, is rolled back, recovers, and campaigns in term 1
   again. B answers the first request and is rolled back too. A counts that vote, while B votes for C.
   Fix: a vote names the candidate's incarnation.
2. **One round of reports is not a snapshot.** R acknowledges an entry and is rolled back. It hears X,
   which lacks the entry. X syncs it, and the leader commits with X and R's forgotten acknowledgement
   before its own fsync, then crashes. R hears the former leader, which lacks it too. Making the leader
   wait for its own fsync would close only this trace: by my reasoning, with 5 members the leader can be
   the second lost disk. Fix: a report counts only if it answers a poll sent after every reporter's current
   process had been heard. The first read index after a simulated full power loss went from 506 to 590 ms (3 members).

Clamping a heartbeat's commit index to the last index is not enough either, because an old log can hold
other entries there. A recovering member ignores that field.

The first model kept every vote request and vote forever and did not finish small bounds in 100 s.
Keeping votes at the live candidate, which fix 1 justifies, made it tractable.

## Checked without violation (members, terms, entries, restarts)
3,2,1,1 and 3,1,1,2 in every test run (0.6 to 0.8 M states). Once: 3,2,2,1 (20.5 M), 3,2,1,2 (18.4 M),
3,1,2,2 (14.0 M), 3,3,1,1 (9.0 M). 5,1,1,1 did not finish in 280 s: after a reboot of every member, the
five concurrent rounds of reports multiply. With one round at a time, 5,1,1,1 (2.4 M states, 21 s) and 5,1,1,2 (33.4 M,
354 s) finish. Overlapping rounds, and a second term, are covered for 5 members only by `TestRandomFaults` and the simulation.

## Evidence
A term and an index do not tell two copies of one origin apart. The evidence is the checksum of the last
synced record, seeded by a random salt per segment. It is written after the fsync and before the
acknowledgement, and cleared on an untrusted start. The leader's `Match` is reset only when
a member rejects an index that it had acknowledged.

That reset used to be a new term, which explains the 6 s without commits of random seed 4102 as far as I can without its logs: the
election needs fsyncs on two members, and times out and starts again while they are slow. The leader now removes the member from raft's
memory and adds it again, beside a placeholder voter that keeps the quorum's size. Longest time without a commit after a
follower's wipe, on virtual time, median and maximum of 25 runs:

| fsync of up to | new term | same term |
| --- | --- | --- |
| 5 ms | 150, 160 ms | 40, 50 ms |
| 300 ms | 1.1, 2.3 s | 0.45, 0.82 s |
| 1 s | 3.4, 6.7 s | 1.3, 2.4 s |

## Learners
The simulation found that a learner can hold entries that the crashed leader never synced. They raised the floor, no voter could
reach it, and a learner cannot campaign, so the source stayed down.

| Rule | Result |
| --- | --- |
| Every log raises the floor | Safe. Stalls whenever a learner's log is the longest. |
| A learner's log raises it only if it holds a later membership | Safe by argument: a leader counts a learner only for entries after its promotion. Still stalls if the longest log holds the uncommitted promotion. |
| A learner's log never raises it | The model loses an entry: the leader commits with the promoted member, which does not know of the promotion yet, and is rolled back. |
| Let a learner campaign on an uncommitted promotion | The library applies a membership only once it is committed. Not built. |
| **Never, and a learner acknowledges only committed entries** | No violation. |

"Learner" has to follow the commit index on the disk. The applied membership falls back in a restart, and a member would then
report that it is a learner after it has been counted. A removed member is not treated as a learner, because its own
acknowledgement can be part of the majority that removed it.

In the model the entry at index 1 is the promotion, and each member learns of its commit at any later time. 3,1,2,1 with a learner
runs in every test run (0.6 to 0.8 M states). Once: 3,2,2,1 with a learner (36.8 M).

`TestLearnerWithUncommittedPromotionDoesNotBlockRecovery` failed 3 of 1,800 runs. Its stalled fsync took a uniform time from 0 to 30 s, and
so sometimes ended within the 50 ms of the scenario. It now takes 30 s, and 3,000 runs passed.

## Removed members
The simulation found the same stall with a removed member. A leader applies a removal only after its own fsync, and one with a slow
disk kept sending entries for 2 s. After power losses the removed member had the longest log, and it cannot campaign.

| Rule | Result |
| --- | --- |
| The proposing leader sends that member nothing after the removal | Released in 0b00a3f. A successor that has not applied the removal stalls in the same way. |
| Its log never raises the floor | The model loses an entry: a leader commits with it and a member that is then rolled back. |
| And it acknowledges only committed entries from its removal on | The model has two leaders in a term: it holds the only trace of an election, and recoveries no longer ask it. |
| And it becomes a learner first, whose report is required | The model finds no possible leader with 2 members: only the learner knows that the change is committed, and it refuses the shorter log. |
| And pre-vote responses carry the commit index | The model finds a leader with its own demotion pending, which commits between two reports and then reports no log. |
| **And a member that becomes a learner restarts the round of reports** | No violation. |

The limit on acknowledgements applies only if an even number of voters remains. Otherwise every former majority holds a majority of the
remaining voters, and the limit would stop a removal from 2 members. `TestRandomFaultsWithRemovals` found one more stall: a recovering
member waited for its nonce from a quorum that included the leaving one.

Checked once, with collectors as the fifth bound: 3,2,2,1,1 (22.6 M states), 4,1,2,1,1 (47.9 M), 3,2,1,1,0 (1.8 M), and
3,1,3,1,1 with the demotion at index 2 (4.5 M). Removals from 5 members are covered only by the random tests.

## How many members a recovery needs
A member cannot tell a reboot from a reboot on an old disk, and a minority may have old disks. A recovery is therefore safe only if no majority
consists of absent members and at most a minority of recovering ones. Such a majority could have committed a write that no running member has.

| members | absent | recovering | the majority that could hide a write |
| --- | --- | --- | --- |
| 3 | 1 | 1 or 2 | the absent one and one old disk |
| 5 | 1 | 2 or more | the absent one and two old disks |
| 5 | 2 | 1 or more | the absent ones and one old disk |

These are all the cases in which three or five members wait although a majority runs. With five, one absent and one recovering, the other three commit.
It does not help that a running member was the leader. In one execution C stops and B reboots. In the other, the leader A is cut off from both, they elect C and commit,
C stops, and B reboots on a copy from before that election. A sees both fall silent at the same times, and B has the same disk.

The rule waits for more than this argument needs in two cases: for an absent learner, or a listed node that has not joined, and for one absent voter of four.
Both arise only during a change of membership, and the model has refuted most arguments about those. `declare-lost` ends either wait.

## A virtual machine whose memory is restored
The evidence, the process and the disk then go back together. In one execution a member is paused and resumed. In the other it is copied during the pause, resumes and
acknowledges more, and is then replaced by the copy. Its memory and its disk are equal, and it must go on in the first. It has not recovered, so its generation is current too.
A leader that has counted the later acknowledgements refutes it with the next heartbeat, and a node beyond its log stops a sole member. Otherwise it counts as a lost disk that does not recover.
A restored sole leader keeps its term and its proposer's number, so its lineage does not change either.

Left to try: treat a detected freeze, or a change of the hypervisor's generation ID, as a reboot, and draw a new proposer number. Each long pause would then cost a recovery.
