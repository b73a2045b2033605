# Changes of a detached partition were applied to its former parent

- **Found by:** a model tester, at 681ca51c.
- **Symptom:** rows that one transaction moved from a detached partition to the default partition were fresh absences.
- **Cause:** the publication had the partition by itself, so the stream carried its deletes after the detach. They counted as the parent's until the record. An insert could likewise replace a row of any other partition.
- **Fix:** the removal of a leaf reloads its table if the leaf had its own membership or is still published, or if the publication has a schema; see [the rule of inspections](../postgres-inspection-rule.md).
- **Test:** `TestChangeOfDetachedPublishedPartitionAffectsNoOtherRow`.
- **Cost:** a reload in those cases, which include the move of a partition to another mapped table.
