# One empty voter and two removed members kept serving a second cluster

- **Found by:** an independent test (model-labelled), area operator's tools.
- **How it showed:** two of three members had been replaced, and the third lost its disk. All three started from the original topology file while the intact nodes were paused for about 1 s.
  15 s later their cache still answered an acknowledged key as fresh and absent, and acknowledged writes. If one removed member had started earlier, the two intact members stopped too.
- **Cause:** `detectSecondCluster` stopped only a sole member. Also, only the handshake compared cluster IDs. A lane from before a member had one stayed open, and its `historyTip` counted as a conflict.
- **Fix:** a member of a cluster whose membership has never changed stops once a majority of another cluster's members, none of them among its own, has dialed it within 4 s and lists it.
  It sends a `branchNotice` to its other members, which nobody dials if they are removed ones. They wait for `an empty data directory`. That also covers two empty members of five, and three of seven.
  A majority has at least two members, so one leftover node cannot stop a source of several members.
  Each frame of a lane is checked against the handshake's cluster ID, and a `historyTip` carries the current one. A mismatch closes the lanes with that peer.
  Both new fields are optional. A member of an earlier release ignores them, and does not stop.
- **What remains:** [replaced-members-start-second-cluster-remainder](replaced-members-start-second-cluster-remainder.md).
- **Test:** `TestOnlyMajorityOfFirstClusterStopsSecondClusterOfSeveralMembers` in `internal/control/node`, and `cluster_id_test.go` in `internal/store/consensus`.
- **Cost:** about 40 bytes in each `historyTip`, and one comparison under a mutex at each end of a frame (not measured).
  A running majority of an abandoned cluster stops a new one that has the name and address of one of its other members. `declare-lost` keeps the new one.
