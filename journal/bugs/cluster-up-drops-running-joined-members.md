# `cluster up` forced a topology without the running joined members

- **Found by:** an independent test (model-labelled), area operator.
- **How it showed:** after the only planned member had been emptied, or replaced twice, the second start ended with `the source has no leader`.
- **Cause:** `succeedTopology` read only the planned source members' disks. It forced their outdated topology two versions higher at each start, until that outranked the real one.
- **Fix:** it reads the cluster ID and the topology from every planned node, and unchanged flags [force no version](cluster-up-reverts-topology-change-remainder.md).
- **Test:** `TestEmptiedMemberKeepsTheJoinedMembers` in `cmd/freshpath`.
- **Cost:** a start reads one settings file for each planned node.
