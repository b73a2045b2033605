# A row of a partition that was detached during a snapshot stayed readable

- **Found by:** a model tester, at 681ca51c.
- **Symptom:** a row was fresh although its partition had left the table.
- **Cause:** the snapshot read no row of that partition, so the leaf index lacked the key that the stream then updated.
- **Fix:** the inspection after a snapshot takes no shortcut; see [the rule of inspections](../postgres-inspection-rule.md).
- **Test:** `TestSnapshotKeepsNoRowOfDetachedPartition`.
- **Cost:** that table is refused for one more load.
