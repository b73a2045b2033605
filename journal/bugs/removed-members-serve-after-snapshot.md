# Two removed members keep a second cluster after its third member has joined the first (open)

- **Found by:** an independent test (model-labelled), area the stop of a second cluster.
- **How it showed:** two removed members started empty from the original topology file, about 0.4 s before the third, an empty voter, had received its snapshot. An empty cache joined them,
  answered an acknowledged key as fresh and absent, and acknowledged a write that the first cluster lacks. It showed in 5 of 5 runs, each of which searched for a window of about 0.1 s.
- **Cause (from the code):** the voter reports itself as empty until `commitRestore`, so the removed members start a cluster. It then adopts the first cluster's ID, and nobody dials them.
  Its `historyTip` used to stop them, and `admitCluster` now discards that.
- **State:** open, and no fix was tried. It is a regression from [the fix of the same effect with a wider trigger](replaced-members-start-second-cluster.md), which was kept for that reason.
- **Test:** the expected failure in `test/knownbugs`.
