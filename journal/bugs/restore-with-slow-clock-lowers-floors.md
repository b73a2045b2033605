# One slow wall clock repeated commit indexes in a recovery (narrowed)

- **Found by:** a model's review of the known issues, which had listed it as a limit.
- **How it showed:** one backup was restored twice, the second time with a first index that was an hour behind. A cache of the abandoned cluster then met a floor of the new one with its old row.
- **Cause:** `restore` took its first index from the command's machine alone, and an epoch from the member that began it.
- **Fix:** `restore` takes the later of its own clock and the median of the nodes' clocks. An epoch takes the latest clock in the members' reports. To refuse clocks that differ was rejected: it would stop a recovery for a skew that nothing else minds.
- **Test:** `TestRestoreRefusesOnlyLostFloors` in `cmd/freshpath`, and `TestEpochFollowsTheLatestClockOfTheMembers` in `internal/store/consensus/recovery`.
- **Cost:** one status call to each node, and a field in each report. `--first-index` can no longer set an index below the nodes' clocks.
- **What remains:** all of those clocks can be behind, as on a single machine. A leader that starts an epoch for a returning member's branch uses its own clock, above the indexes that it has seen. PostgreSQL's recovery [is unchanged](indexes-repeat-after-restore.md).
  A complete fix needs floors that name their history, which changes tokens, cookies and both protocols.

## Review

Model-labelled, by a model that did not write the text above. While a floor is one integer, this has no fix. The recovery cannot learn the indexes of nodes that it does not reach, and such a node gets the same read as without a recovery, which it must answer within the budget.
Floors that name their history remain untried.
