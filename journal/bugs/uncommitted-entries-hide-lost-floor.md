# A survivor's uncommitted entries hid the floors that `declare-lost` had given up

- **Found by:** an independent test (model-labelled).
- **Promise:** B3 and C8, and the refusal of lost floors as `invalid_floor`.
- **Trigger:** the leader is cut off while it takes 20 writes, which end as `UNKNOWN`. The other two members commit a write at index 10, and then lose their disks. The operator runs `declare-lost`.
- **How it showed:** `FGET price:milk AFTER 10` was `fresh` with the value from before commit 10, for good. That repeated in 4 of 4 runs. Without the 20 writes it was `invalid_floor`.
- **Cause:** the recovery commits the survivor's whole log. Its uncommitted entries get the indexes that the lost history gave to other commits. `StartEpoch` runs after them, so the gap started above those indexes.
- **Fix:** the first leader of an epoch writes the commit index that it has applied into the empty entry that starts its term, and every member starts the gap there. A sole voter does not, because its whole log is committed.
  681ca51c applies such an entry as an empty one, so the change needs no cluster version.
- **Rejected on paper:** a second entry with the index, because the leader can fail after the first has been committed. The proposer's commit index in every entry, which would refuse the last kept commit of an idle cluster.
- **Tests:** `TestEpochKeepsNoIndexOfUncommittedEntry` and `TestChangeLogAndLineageStartAtEpoch`. The first also checks that raft shares the entry with its messages, which its API does not promise.
- **Cost:** a floor of a commit that the new leader held but had not applied is refused as `invalid_floor`, although the commit was kept.
- **What remains:** the gap starts at the end of the log if a member of 681ca51c leads the epoch first.
