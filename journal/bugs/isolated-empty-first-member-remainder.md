# The first member of a grown source serves alone while no node reaches it

- **Found by:** an independent test (model-labelled), area source recovery.
- **How it shows:** the first machine of a source that has grown from one member starts on an empty or old disk while every other node is paused. It acknowledges writes that the majority never gets.
- **Narrowed:** only another member, or a node with a later commit, used to stop it. That still holds on an old disk, where [an earlier stop was undone](stopped-old-first-member-starts-epoch.md).
  On an empty disk, a node of the first cluster that lists it among several members stops it. The stop revokes the watermarks, and the branch never replaces the majority
  ([old-sole-leader-overwrites-majority](old-sole-leader-overwrites-majority.md)).
- **What remains** is the time until the first such dial. These executions give the member the same command, files and messages:

  | disk | must serve | must not serve |
  | --- | --- | --- |
  | empty | An operator writes a topology file with one source member, and runs `freshpath node` on an empty directory, as a95a575 documents. | That cluster grows. The first machine is installed again with the same file and command, and no node reaches it. |
  | old | A sole member is stopped, and its host reboots. | Its directory is copied at that stop. It runs again, and the source grows. The host reboots on the copy, and no node reaches it. |

- **Rejected by that argument, not built:**
  - A one-time permission to bootstrap. The first column has no creating command that could leave one: the file can be written by hand, and `topology generate` only prints it. A permission in the file returns with the installation.
    `cluster up` and `cluster host` create their directory in both executions. Requiring a permission therefore adds a step to the documented start, and it would not cover an old disk.
  - A record of the growth in the volatile directory. A reboot clears it, and without one it would block a new cluster of one member in an emptied directory.
  - A wait of 4 s, not 1 s, on a host that the member has left without a reboot. That host has stayed up, so it refuses each dial at once, and dialers return within 250 ms. Only an address that drops packets needs longer,
    and every restart of a sole member after 4 s would pay for it, against the 2 s of `TestWholeClusterRestart`.
- **Test:** `TestLateCacheStopsFirstMemberFromBeforeGrowth` in `internal/control/node`. The remainder is the expected failure `test/knownbugs/testdata/durability/isolated-empty-first-member-remainder`.
- **Cost:** a forgotten node of an old cluster with several members stops a new cluster of one that has the name and address of one of them. `declare-lost` keeps the new one.
  [That stop is the only safe answer](../stops-of-a-healthy-source.md).
