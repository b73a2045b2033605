# An earlier mapping stayed fresh without an added column

- **Found by:** a model tester, as a lead from the code at 681ca51c. The test below confirmed it.
- **Symptom:** during the load of a new mapping, `ADD COLUMN` left the earlier one fresh without that column, although it had no `columns`.
- **Cause:** the earlier mapping was derived from `TakesNewColumns`, which no record from before cluster version 2 has. It was therefore inspected with a list of its columns.
- **Fix:** it is derived from the record's `Mapping`.
- **Test:** `TestAddedColumnEndsEarlierMappingOfUpgradedTable`.
- **Cost:** that table is refused until the load ends, as any other is.
