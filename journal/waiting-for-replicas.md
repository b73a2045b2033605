# A rebooted majority asks the replicas

**Problem.** Three members that reboot on old copies of their disks have the same files and messages as after a power loss. They served at once, and lost the later writes.
So did a minority of a grown source, on copies from before the growth. The scripts `majority-forgets-synced-writes` and `three-old-voters-serve-after-growth` showed both, with the replicas still down. The analysis is model-labelled.

| option | result |
| --- | --- |
| `source resume` after every reboot of a majority | Rejected: a power loss must stay unattended. |
| Record a file's inode and birth time | Rejected on paper. It finds copied files, but not the snapshot of a disk, which is how operators get old copies. |
| Wait until half of the replicas have dialed a member | Built first. 5 of 150 simulation seeds never recovered. A replica behind a gateway does not dial the members, and an emptied one has no commit index to show. |
| Let replicas dial the members while their stream lags | Rejected on paper: every lag of the fleet would send handshakes to the source. |
| **The waiting member dials the replicas, and the handshake's reply has their commit index** | Both scripts pass. No seed of 200 stayed in the wait. |

## Decisions

- **Half, not all.** The member proceeds once no more replicas are silent than have shown an index, so one machine that stays down blocks nothing. An empty replica counts for neither side, because its rows can be fetched again.
- **The reports must follow the answer.** The first version proceeded as soon as a replica had answered, served the old copy, and then stopped. A report bounds its log only for an index that its poll has named.
- **One or two voters are unchanged.** They wait for `source resume` already, or the operator has made them standalone so that they never wait.
- **A large `cluster up`** starts its replicas while the source waits for them.

## Cost

The survey adds about two polls, of 100 ms each, to such a recovery. If most replicas are gone for good, it needs `source resume`, and so does a deployment that starts its replicas only after the source is ready.
A replica of 681ca51c shows no index in its reply, and counts as empty.

## What remains

The copies are still served if the replicas that answer are as old, or empty, as after a snapshot of every disk or of a `cluster up` directory. Every node then has the input of a power loss at the time of the copies.
Nor does the loss of a commit show if no answering replica had stored it.
