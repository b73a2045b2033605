# A new partition that was emptied and vacuumed passed as empty

- **Found by:** a model tester, at 681ca51c.
- **Symptom:** a watch showed a transaction's counter without the rows of the table that it had attached.
- **Cause:** the size of the file at a later time counted as proof that the partition had been empty. `VACUUM` shrinks a file and keeps its number.
- **Fix:** the size only decides whether the partition needs a load. An attached table always raises the `Revision`; see [the rule of inspections](../postgres-inspection-rule.md).
- **Test:** `TestVacuumedPartitionOutdatesItsTable`. `TestPartitionedTable` checks that `CREATE TABLE ... PARTITION OF` outdates nothing.
- **Cost:** the attachment of an empty table outdates its parent for about one heartbeat.
