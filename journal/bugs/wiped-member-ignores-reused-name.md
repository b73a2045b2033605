# A wiped member ignored a leader that had a reused name

- **Found by:** an independent test (model-labelled), area source recovery.
- **How it showed:** the member stayed at term 0, and asked for the report of the working leader.
- **Cause:** its topology file gave that name the address of the removed member, so it dropped the leader's frames.
- **Fix:** that of [reused-name-recovery-loses-writes](reused-name-recovery-loses-writes.md).
- **Test:** `TestWipedMemberFollowsLeaderWithReusedName` in `internal/store/consensus`.
- **Cost:** none.
