# Two removed members keep a second cluster after its third member has joined the first

- **Found by:** an independent test (model-labelled), area the stop of a second cluster.
- **How it showed:** two removed members started empty from the original topology file, about 0.4 s before the third, an empty voter, had received its snapshot. An empty cache joined them,
  answered an acknowledged key as fresh and absent, and acknowledged a write that the first cluster lacks. It showed in 5 of 5 runs, each of which searched for a window of about 0.1 s.
- **Cause (from the code):** the voter reports itself as empty until `commitRestore`, so the removed members start a cluster. It then adopts the first cluster's ID, and nobody dials them.
  Its `historyTip` used to stop them, and `admitCluster` now discards that.
  It is a regression from [the fix of the same effect with a wider trigger](replaced-members-start-second-cluster.md).
- **Fix:** a member with a term but no entry names its dialers that have a cluster ID in its report (the optional field `cluster_dialer_names`), and a bootstrap needs their reports too.
  No second cluster started in the script's 20 attempts, nor in 12 with delays of 0 to 0.22 s. Without the fix, one started in 3 of 3 attempts, and the third lost a write.
  A report from before the leader's first message [remains](removed-members-serve-after-snapshot-remainder.md).
- **Test:** `TestRemovedMembersDoNotBootstrapWithSnapshotReceiver`.
- **Cost:** none for a new cluster whose members only dial each other, because it needs their reports anyway. If the leader of another cluster has reached any of its empty members,
  it does not start while members of that cluster dial that one. The reporter and the first member both need this release.
