# After a restore, the backup's older row met the floor of a lost commit

- **Found by:** a model tester, from a line of the manual.
- **How it showed:** `FGET order:17 AFTER` the index of a commit that the backup lacked returned the older value as fresh.
- **Cause:** a restore continues above the microseconds since 1970, so every earlier floor was below the new as-of.
- **Fix:** the settings hold the gap between the backup's as-of and the first restored index. A cache refuses a read or a watch with a floor in it as `invalid_floor`. A floor up to the as-of is met, because the backup has that commit.
- **Test:** `TestFloorThatTheBackupLacksIsRefused` in `internal/role/cache`, and `TestRestoreRefusesOnlyLostFloors` in `cmd/freshpath`.
- **Cost:** two comparisons for each key on a restored cluster. Caches of 681ca51c ignore the field, and a cluster that it has restored has no gap.
- **What remains:** a floor is one integer, so a caller that has raised it to an index of the restored cluster has dropped the lost one.
- **Epochs:** `declare-lost` leaves [such a gap](declare-lost-meets-lost-floor.md) too.
