# A reload lost the values of a column that the next migration added

- **Found by:** a model tester, at 681ca51c.
- **Symptom:** after `DROP COLUMN`, and then `ADD COLUMN` with an `UPDATE`, rows had the new column's default, labeled fresh.
- **Cause:** the load read in the shape of its record, and ended before an inspection had seen the column. That then counted as an `ADD COLUMN` without a load.
- **Fix:** a load ends only after an inspection that follows its last read; see [the rule of inspections](../postgres-inspection-rule.md).
- **Test:** `TestReloadKeepsValuesOfAddedColumn`.
- **Cost:** one heartbeat and the stream's lag for each load.
