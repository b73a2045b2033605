# After a reboot and the restore of a newer copy, replicas kept what had been committed on the old one

- **Found by:** an independent test (model-labelled), area source recovery.
- **How it showed:** prices that the source held as 200 read fresh with another value.
- **Cause:** the mark that makes the next recovery start an epoch is volatile, and the restore replaces the whole data directory.
- **Fix:** that of [later-node-after-source-has-passed-it](later-node-after-source-has-passed-it.md). The replica's lineage stops the source once more, because the commits on the old copy were acknowledged and are lost. The declaration then starts the epoch.
- **Test:** `TestNewerDirectoryAfterRebootResetsBranch` in `internal/control/node`. The script expected no second declaration, and passes with one.
- **Cost:** one more `declare-lost`.
