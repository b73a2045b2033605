# A survivor's uncommitted entries hide the floors that `declare-lost` has given up (open)

- **Found by:** an independent test (model-labelled).
- **Promise:** B3 and C8, and the refusal of lost floors as `invalid_floor`. The known issues name only an old copy that has been served.
- **Trigger:** the leader is cut off while it takes 20 writes, which end as `UNKNOWN`. The other two members commit a write at index 10, and then lose their disks. The operator runs `declare-lost`.
- **How it showed:** `FGET price:milk AFTER 10` is `fresh` with the value from before commit 10, for good. That repeated in 4 of 4 runs. Without the 20 writes it is `invalid_floor`.
- **Cause:** the recovery commits the survivor's whole log. Its uncommitted entries get the indexes that the lost history gave to other commits. `StartEpoch` (internal/role/source/embedded/epoch.go) runs after them, so the gap starts above those indexes. Under load that hides as many lost commits as the leader took before it stepped down.
- **Suggested fix:** start the gap at the commit index of the last entry that the survivor knew to be committed before the recovery. The first entry of the epoch must carry that index, so that all members agree. Floors between it and the end of the log are then refused although some were not lost.
- **Test:** `test/knownbugs/testdata/history/uncommitted-entries-hide-lost-floor/run`, an expected failure.
- **State:** no attempt has been made. The gap is a replicated row, so no member can derive it from its own commit index, and the fix changes the format of the epoch's first entry.
