# The operator starts a source: `init`, `resume` and join IDs

**Problem.** At cd0fa5f a member decided by timeouts whether it belonged to a new cluster, and whether its disk was current. Each rule left another case: five scripts lost writes
to a second cluster or an old copy, and one to members that reused names. A new cluster and a cut-off member with a lost disk give that member the same files and messages. So do a reboot
and a copy from before a growth. Only the operator knows which it is. The analysis and the reviews are model-labelled.

| option | result |
| --- | --- |
| Longer waits for dialers, and more rules about them (cd0fa5f) | Any pause outlasts any wait. One script needs no pause at all. |
| A flag or a file that permits the start | It returns with a reinstallation, as the topology file does. |
| No sole-voter start once the source has grown | The old disk predates that knowledge. |
| `resume` after every power loss | It would also cover a majority on old copies, but three members would no longer start unattended. |
| **A call to the running process: `init`, and `resume` for one or two voters** | The five scripts pass, and two refusals end. |
| **A random join ID in each added member** | The sixth passes. The field is omitted when zero, so stored memberships keep their hashes. |

## Decisions

- **A call acts at once or is refused.** A permit that waited could fire after the reports have changed. The command polls `recovery_state` instead.
- **A repeated `init` succeeds and changes nothing.** It fails if `--standalone` differs, or if the members are empty while another listed node has a cluster ID.
- **The first entry can carry system rows,** so a restore's fence exists with the cluster. Evidence that ends at that entry no longer blocks `init`.
- **Standalone is irrevocable,** because a disk from before its end would still start alone. The other direction is safe, so `resume --standalone` gives existing sole members their unattended reboots back.
- **`cluster up` confirms only its own directory.** It makes no call if a source member has joined, and fails if only the source was emptied. A small source that is to grow needs `--manual-init`.
  A flag such as `--growable` that still made the calls would have kept the bug for exactly the sources that grow. The directory stores the flag: at first it did not, and a later start without it resumed a copy from before a growth.
  Two holes were left at first, and each lost a write: a source that had shrunk from three members, and a directory of cd0fa5f, both stayed growable while `cluster up` resumed them.
  Now it resumes only a source that it also makes standalone, and the directory records a start with three members. Never resuming would have made every small directory of cd0fa5f wait for an operator.
  A copy from before the upgrade is byte for byte a directory that is being upgraded, so that one was still served. `cluster up` [has since stopped resuming](bugs/cluster-up-resumes-earlier-release.md).
- **No timeout was deleted.** I expected to drop the 4 s wait for dialers. It is still the only check before a standalone member serves an old copy or an operator errs, and it bounds
  the downtime within which a sole voter cannot have recovered elsewhere. Without that bound every restart of the process would need `resume`.
  A slow `cluster restart` exceeded it. The process now passes its start time to the next executable, so a voter that has run in this very process has no downtime, as after a pause.
- **The stop of a second cluster stays,** for a mistaken `init`. A restored cluster that abandoned members stop is therefore still a known refusal; its status now names `declare-lost` first.

## The state machine

`store/consensus/recovery` has four phases and a named state for each wait. It replaces `recoveryState`, `evidenceCheck` and the seven flags of `recoveryDecision`.
The growth model used to omit every start at which no running node knew of the growth. It now includes them, runs the real `Machine`, and finds no violation in 264,462 states. Without `init` and `resume` it finds
the second cluster and the lost entry, and with a standalone source that grows, the lost entry.

Both extended models first failed:

- A member that was declared lost returned, and formed a majority with one that the declaration had missed. That declaration was false, and real members then stop for `one history`, which the model lacks. It now keeps such a member stopped.
- In 28 pairs of histories, both had removed every added member again, so no join ID told them apart. Only members that the declaration knew remain in those, so the property covers histories with an added member.

## What has no fix

| executions that a member cannot tell apart | script |
| --- | --- |
| Every member reboots; or every member, or a standalone one, reboots on a copy from an earlier stop. Disks and messages are equal. | [cluster-up-serves-old-copy](../test/knownbugs/testdata/history/cluster-up-serves-old-copy/run). Three members now [ask the replicas](waiting-for-replicas.md). |
| The leader crashes before a commit; or after it, and the only other member with the entry is restored with its memory. The remaining members' states are equal. | [restored-memory-forgets-write](../test/knownbugs/testdata/durability/restored-memory-forgets-write/run) |

**Cost.** One deployment step. A growable source of one or two needs an operator after a reboot, and a sole voter after any stop of over 4 s, or 1 s on loopback.

**The reproductions of earlier releases** needed [this change of their set-up](explicit-init-and-resume.diff). It confirms every wait, also by mistake, so they still test the other checks.
The diff also has their set-up for the new restore, typed views, sorted imports, a cache's reserved address space, and reloads, which `ADD COLUMN` now causes only with a rewrite.
With those last three changes, the scripts on a reload's deadlock, its failed loader and its TOAST row, on reads of `card`, and on an interrupted import still show their bugs on a95a575.
