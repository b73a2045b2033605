# The branch mark of an abandoned cluster stopped a recovery of the new one

- **Found by:** an independent test (model-labelled) of [the declaration after a branch](second-old-copy-resets-later-head.md), which turned a needless epoch into this wait.
- **How it showed:** a new cluster started at the paths of one that had stopped on a branch, with no reboot. When one member lost its disk and another rebooted, all waited for `a newer data directory`.
- **Cause:** `SaveCommitIndex` cleared the mark only in another epoch, and both clusters were in epoch 0.
- **Fix:** another cluster clears it too.
- **Test:** `TestBranchMarkEndsWithItsCluster` in `internal/store/consensus/raftlog`.
- **Cost:** none.
