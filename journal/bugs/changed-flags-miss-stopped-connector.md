# On PostgreSQL, `cluster up` dropped its own nodes after a superseded start

- **Found by:** an independent test (model-labelled), area operator.
- **How it showed:** a joined connector stored a drain and stopped. A start with changed flags failed, and the next one reported ready without most planned nodes.
- **Cause:** the stored topology outranked the forced one, but `plan.yaml` had the new ports. Nodes at the earlier ports then passed for joined ones.
- **Fix:** a topology that lists a moved node at its address in the base plan is merged from that plan.
- **Test:** `TestChangeOfTheSourceSupersedesAnInterruptedStart` in `internal/control/localcluster`.
- **What remains:** the first such start still fails after `--ready-timeout`, because only a connector can read the stored topology. The same command then works. `postgres/changed-flags-miss-stopped-connector-remainder` in `test/knownbugs` shows it.
- **Cost:** none.
- **Since then:** ended by [a design change](../cluster-up-and-joined-nodes.md), whose tests replace the script.
