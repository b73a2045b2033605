# A new column got the values of a dropped one with its name

- **Found by:** a model tester, at 681ca51c.
- **Symptom:** a column that was `NULL` in SQL had the values of one that an earlier transaction had added, filled and dropped.
- **Cause:** an inspection that saw no new column took over the grown attribute count, so the next one found its `ADD COLUMN` explained.
- **Fix:** a count that new columns do not explain reloads the table; see [the rule of inspections](../postgres-inspection-rule.md).
- **Test:** `TestAddedColumnInheritsNoValueOfDroppedOne`.
- **Cost:** a reload for a column that is added and dropped between two inspections, under a mapping without `columns`.
