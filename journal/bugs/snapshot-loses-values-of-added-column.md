# A snapshot lost the values of a column that was added meanwhile

- **Found by:** a model tester, at 681ca51c.
- **Symptom:** rows had the default of a column that a migration had filled while the snapshot's slot waited for it.
- **Cause:** the snapshot read in the shapes of earlier records, and the next inspection took the difference for an `ADD COLUMN` without a load.
- **Fix:** the inspection after a snapshot takes no shortcut; see [the rule of inspections](../postgres-inspection-rule.md).
- **Test:** `TestSnapshotKeepsValuesOfAddedColumn`.
- **Cost:** that table is refused for one more load.
