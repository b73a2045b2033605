# Behind gateways, nodes with later commits never stopped a source on old copies

- **Found by:** an independent test (model-labelled), area source recovery.
- **How it showed:** the source ran at index 8 beside heads at 309, and a cache answered fresh with a value of the lost history.
- **Cause:** a position reached a member only in a direct dial, which no other role needs behind gateways.
- **Fix:** that of [later-node-after-source-has-passed-it](later-node-after-source-has-passed-it.md). The first term on the old copies changes the lineage, so a subscriber that is ahead finds a conflict at its gateway, and dials the members.
- **Test:** `TestNodeOfLostHistoryStopsSourceThatHasPassedIt` in `internal/control/node`, and `TestConflictingLineageIsReported` in `internal/stream`.
- **Cost:** none.
