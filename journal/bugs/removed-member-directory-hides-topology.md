# A removed member's directory made `cluster up` ignore the current topology

- **Found by:** an independent test (model-labelled), area operator.
- **How it showed:** after the listed nodes had been emptied and had a new cluster ID, changed flags reverted a confirmed drain.
- **Cause:** a regression of [reading every planned disk](cluster-up-drops-running-joined-members.md). The cluster ID came from the first planned member, even a removed one, and all other directories were skipped.
- **Fix:** the listed nodes decide the ID first.
- **Test:** `TestRemovedMemberDoesNotDecideTheClusterID` in `internal/control/localcluster`.
- **Cost:** none.
