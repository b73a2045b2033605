# An old first member with learners followed the healthy leader on its branch

- **Found by:** an independent test (model-labelled) of durability.
- **How it showed:** the first member of a grown source led alone on an old disk, and added the other two as learners. It then appended their leader's log to its branch. No epoch started, and its head stopped the source for `a newer data directory`.
- **Cause:** a leader that the membership listed needed no history query, even as a learner, and only a member without learners counted as leading alone.
- **Fix:** a member leads alone if it is the sole voter, and then queries every other leader. It sets its history aside, and that leader starts an epoch.
- **Test:** `TestFirstMemberWithLearnersStartsEpochAfterGrowth` in `internal/store/consensus`.
- **Cost:** none known.
