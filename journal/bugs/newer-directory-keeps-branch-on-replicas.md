# After a newer copy was restored, replicas kept what had been committed on the old one

- **Found by:** an independent test (model-labelled), area source recovery.
- **How it showed:** 20 of 20 prices read fresh with old values.
- **Cause:** only a declaration started an epoch, so the replicas resumed by index in the restored history.
- **Fix:** a member that stops on such a branch records that in its evidence, and its next recovery starts an epoch. A leader also starts one when it finds a member that has led alone.
  For a reboot before the restore, see [newer-directory-after-reboot-keeps-branch](newer-directory-after-reboot-keeps-branch.md).
- **Test:** `TestNewerDirectoryAfterBranchStartsEpoch` and `TestIsolatedFirstMemberGivesWayAfterGrowth` in `internal/store/consensus`.
- **Cost:** that of an epoch.
