# A source on old copies serves them until a node with a later commit connects

- **Found by:** an independent test (model-labelled), area history. It is what remains of [known-3-old-disk-after-reboot](known-3-old-disk-after-reboot.md).
- **How it shows:** with the head down, a sole member on an old copy commits a write that requires the absence of an acknowledged key.
- **Cause:** these two executions give the member the same disk, no evidence and the same messages:
  1. The member is stopped, and its host reboots. The head stays down. The source must serve, because a write needs no replica, and the head may never return.
  2. The member is stopped and copied. It runs again and commits, and the head applies that. Its host reboots on the copy, and the head stays down.

  The same holds for a majority of three or five, whose other members report shorter logs.
- **Fix:** the start itself cannot be prevented without state outside the disk that survives a reboot. The case ends when a node with a lost commit subscribes anywhere, at any index ([later-node-after-source-has-passed-it](later-node-after-source-has-passed-it.md)).
  The member then revokes its watermarks before it stops. Every node passes that on to its subscribers and treats it as a freeze of its clock, which voids all its ages, also those of views and fills. Caches used to answer from the old copy for one more budget.
  A node that is cut off at that moment still does, and so does a client's own cache: each sees the same as in an outage of a healthy source.
- **Test:** `TestStopOnBranchRevokesWatermarks` in `internal/control/node`. The remainder is the expected failure `test/knownbugs/testdata/durability/old-copy-before-later-node`.
- **Cost:** after such a stop, a path with the policy `degrade` refuses too. Each subscription has one more goroutine on its publisher.

## Review

Model-labelled, by a model that did not write the text above. The argument holds, also with [the wait for replicas](../waiting-for-replicas.md), whose disks can be as old.
A majority that was declared lost has the same pair: while it reaches no node of the recovered cluster, it has the inputs of a power loss, after which it must serve.
So do a mistaken `source init`, `source resume` or `--force-topology`: the node has the same files and the same command as when the operator is right.
