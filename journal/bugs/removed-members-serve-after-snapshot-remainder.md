# Removed members start a second cluster with the first reports of an empty voter (open)

- **Found by:** the check of [the fix for a voter that receives a snapshot](removed-members-serve-after-snapshot.md), with another start order.
- **How it showed:** two removed members ran empty from the original topology file, and the third, a present voter, then started empty. They started a second cluster, while the voter joined the first.
  An empty cache joined the second, answered an acknowledged key as fresh and absent, and lost a write. It showed in 6 of 6 runs, after 2 to 17 starts of the voter.
- **Cause (from the code):** only the first member waits for dialers before a bootstrap, and its wait has ended by then. The voter reports before the leader's redial has reached it.
  It then adopts the first cluster's ID, so nobody dials the removed members, and `admitCluster` discards its `historyTip`.
- **State:** open. A bootstrap could wait until every reporter has waited for dialers. That was not tried, because it delays every new cluster by up to 0.3 s after the start of its last member.
- **Test:** the expected failure in `test/knownbugs`.
- **Another trigger:** a restart of the voter during its snapshot empties `ClusterDialerNames` too. An independent test (model-labelled) lost a write that way in 2 of 36 attempts. Its search takes up to 4 minutes, so it is not in the script.
