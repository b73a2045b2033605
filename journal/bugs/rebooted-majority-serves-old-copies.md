# A majority that rebooted on old copies served before any replica ran (narrowed)

- **Found by:** a model's review of the known issues, which had listed it as a limit.
- **How it showed:** three members rebooted on copies from an earlier stop, while the replica was down. A write that required the absence of an acknowledged key committed. It did so too on copies from before a growth.
- **Cause:** the members waited only for each other.
- **Fix:** they [ask the replicas](../waiting-for-replicas.md) first, or wait for `source resume`. That page has the cost and the remainder.
- **Test:** `TestRebootedMajorityWaitsForReplicas` in `internal/control/node`, and `TestTransitions` in `internal/store/consensus/recovery`.
