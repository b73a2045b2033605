# An updated row of a new partition outlived its detach

- **Found by:** a model tester, at 681ca51c.
- **Symptom:** a row that was updated between the two records of a new partition stayed readable after that partition was detached.
- **Cause:** the update wrote no entry of the leaf index. The load that should add it found no partition, and ended before an inspection had seen why.
- **Fix:** a backlog ends only after a later inspection; see [the rule of inspections](../postgres-inspection-rule.md). From cluster version 5 on, such an update also writes its entry, which covers a partition that is emptied and vacuumed, and so gets no load.
- **Test:** `TestLoadOfDetachedPartitionLeavesNoRow` and `TestUpdateOfUnconfirmedPartitionIsRemovedWithIt`.
- **Cost:** one heartbeat and the stream's lag for each backlog.
