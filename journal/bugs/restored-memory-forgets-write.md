# A member whose memory is restored forgets an acknowledged write (open)

- **Found by:** a review of the documents (model-labelled), which listed it as an assumption without a test.
- **How it shows:** the leader and a second member acknowledge a write while the third is down. The leader stops, and the second returns to a snapshot of its disk and its volatile directory. It forms a majority with the third,
  and a write that requires the absence of the key commits. With only the disk restored, it does not. The script copies both directories of a paused member, and restarts its process.
- **Cause:** the evidence that reveals an old disk is in memory, and returns with it.
- **Test:** the expected failure in `test/knownbugs`. For a cache, a restore is a freeze: see `known-8-frozen-cache.md`.

## Two executions that the members cannot tell apart

L leads, and R and S follow. In both executions R's virtual machine is saved, and the network then delays all messages to S and the other roles.

| | A | B |
| --- | --- | --- |
| 1 | No write is sent. | L and R acknowledge a write. |
| 2 | L crashes. | L crashes, and R returns to the saved state, with its clocks. |
| 3 | R and S reach each other. | The same. |

From step 3 on, R and S have the same memory, disks and messages in both, so they act alike. In A only one member has failed, so they must commit.
In B the only copy of the write is on L, so they must not. A rule can avoid B only if every write needs all members, or if it refuses A. Either gives up the tolerance of one absent member.

A review (model-labelled) supplied this pair, because a first one had stopped all members in A. It needs unbounded delays. It does not exclude a fix for the script's own schedule,
such as a rule that a member which was down votes only after it has heard from a leader or from all members.

The argument assumes that the hypervisor tells the guest nothing. A generation ID that changes at a restore would tell B from a plain pause, and R could then recover as after a reboot.
No test here can take a snapshot or change that ID, so no code for it was written.

## Attempts

Each cell counts the runs of variants of the script in which the conditional write committed.

| rule | A (should commit) | B | B, but a head or cache keeps running, 1 lost commit | the same, 10 lost commits |
| --- | --- | --- | --- | --- |
| Before | 3 of 3 | 3 of 3 | 6 of 6 | 12 of 12 |
| Every start counts as a reboot (dropped) | 0 of 3 | 0 of 3 | not run | not run |
| No leader takes a write while a node has shown a later commit (kept) | 3 of 3 | 3 of 3 | 7 of 12 | 0 of 12 |

The dropped rule passes the script, but in A both members wait for L or for `declare-lost`. A process that survives the restore would also have to count each pause as a reboot.

The kept rule already applied to a sole member, and to a process that had started its cluster or recovered from reports. It now applies to every leader (`TestRestartedLeaderTakesNoWriteBehindAnotherNode`, which fails without it).
Its cost is that a new leader rejects batches, which the caches send again, until it has applied the commits that other nodes have shown. After a kill of the leader under load, the longest gap in writes was 72 to 117 ms, against 83 to 121 ms without the rule, in 16 runs each.

The rule also hid the negative control `trust-old-disk`: 3 of its 200 seeds had lost a write, and then none did. That control now disables the rule too, and 5 seeds lose one.

## What remains

- A write is lost only if the restored member and members that lack the write form a majority without any that has it.
- If a head or a cache with the write was running, the source stopped within 5 s of the conditional write in all 18 runs with 1 lost commit. It can commit until then if that node has not connected yet,
  or if the new term's own entries have used up the lost commit indexes, so that only the lineage shows the loss.
- When L returned after the conditional write, all three members waited for `one history` and kept their data, in 3 of 3 runs.

## Review

Model-labelled, by a model that did not write the text above. The pair holds: R and S have equal states and inputs, and A has one failed member. Making a write wait for all members that answer does not help, because S is silent in both.
The generation ID stays untried. It would narrow the case on hypervisors that change it.
