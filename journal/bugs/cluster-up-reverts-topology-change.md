# `cluster up` reverted a topology change that was stored while it was stopped

- **Found by:** an independent test (model-labelled), area operator.
- **How it showed:** joined members kept the source running while `cluster up` was stopped, and a cache was drained. After the next `cluster up` it was active again.
- **Cause:** `succeedTopology` read only the planned members' disks, and forced its result at a version two higher.
- **Fix:** it also asks the joined members, with the cluster's ID. If one answers and the flags change nothing, it forces no version.
  Members that do not answer have [their own fix](cluster-up-reverts-topology-change-remainder.md).
- **Test:** `TestStartKeepsAChangeThatJoinedMembersHaveCommitted` in `internal/control/localcluster`.
- **Cost:** a joined member that does not answer delays the start by a request's timeout of 2 s, and does so before any node starts.
