# A removed connector takes a snapshot while the one with its name restarts (open)

- **Found by:** an independent test (model-labelled) of [the fix for a reused name](removed-connector-stops-namesake.md).
- **How it showed:** the sole connector was down for 6 s. The removed one created the slot again and took a snapshot, so the listed one took another instead of resuming. No answer was wrong.
- **Cause:** `checkNameOwnership` passes once the listed connector has no backend, even for a connector that has seen its own removal.
- **Why it is open:** no fix was attempted. A sole connector that has moved must pass in the same state, so a removed one would have to store its removal. Stopping the removed process avoids the bug.
- **Test:** `test/knownbugs/testdata/failover/removed-connector-snapshots-during-restart/run`, an expected failure.
