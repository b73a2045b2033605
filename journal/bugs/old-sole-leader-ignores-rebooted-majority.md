# An old sole leader kept serving although both intact members reached it

- **Found by:** an independent test (model-labelled) of durability.
- **How it showed:** the first member of a grown source led alone on an old disk, with a shorter log than the saved one. The others returned from a reboot and waited for `one history`. It still took writes 10 s later, and 20 of 20 saved prices read fresh with their previous value.
- **Cause:** a sole leader waited for a leader of the others to start an epoch, and rebooted members elect none without its report.
- **Fix:** it stops at any conflict ([old-sole-leader-overwrites-majority](old-sole-leader-overwrites-majority.md)). It then gives way to the recovering members, and its evidence makes their recovery start an epoch.
- **Test:** `TestOldSoleLeaderNeverReplacesMajority` in `internal/store/consensus`.
- **Cost:** the member restarts twice. If its branch is the longer log, the source waits for the operator to accept that loss.
