# After an interrupted start, `cluster up` does not wait for a silent joined majority

- **Found by:** an independent test (model-labelled), area operator.
- **How it shows:** as [the interrupted start](interrupted-cluster-up-reverts-later-change.md), but the two joined members stop after their drain, and start 2 s after the repeated command. The drained cache becomes active.
- **Cause:** one planned disk has the forced version, so `succeedTopology` finds no change and does not check `silentCount`. The forced version then outranks that of the members.
- **Fix:** none has been tried.
- **Left to try:** check `silentCount` while `base-topology.yaml` exists. That would also hold a start with unchanged flags, whose nodes the joined members may need as seeds.
- **Test:** the expected failure in `test/knownbugs`.
- **Since then:** ended by [a design change](../cluster-up-and-joined-nodes.md), whose tests replace the script.
