# After a restore, the backup's older row met the floor of a lost commit

- **Found by:** a model tester, from a line of the manual.
- **How it showed:** `FGET order:17 AFTER` the index of a commit that the backup lacked returned the older value as fresh.
- **Cause:** a restore continues above the microseconds since 1970, so every earlier floor was below the new as-of.
- **Fix:** the settings hold the gap between the backup's as-of and the first restored index. A cache refuses a read or a watch with a floor in it as `invalid_floor`. A floor up to the as-of is met, because the backup has that commit.
- **Test:** `TestFloorThatTheBackupLacksIsRefused` in `internal/role/cache`, and `TestRestoreRefusesOnlyLostFloors` in `cmd/freshpath`.
- **Cost:** two comparisons for each key on a restored cluster. Caches of 681ca51c ignore the field, and a cluster that it has restored has no gap.
- **What remains:** a floor is one integer, so a caller that has raised it to an index of the restored cluster has dropped the lost one.
- **Epochs:** `declare-lost` leaves [such a gap](declare-lost-meets-lost-floor.md) too.

## Review

Model-labelled, by a model that did not write the text above. The remainder has two parts.

- **A caller's own floor has no fix.** In A the caller has read a kept commit and then written index N of the new history. In B it has read a lost one. Both send `AFTER N`, and A must be answered.
- **A session knows both floors when it raises one,** so that argument does not cover it. The script `history/commit-hides-lost-floor` shows it for a Redis connection.

**Attempt, not kept:** before a commit raised a connection's floors, one in a listed gap became the highest index, which every cache refuses.
The script still showed the bug in 3 of 3 runs, because the commit returns before the settings list the gap. With the commit 2 s later, it passed in 3 of 3.
An idle Go client would learn the gap up to 20 s late.

**Left to try:** a commit carries its session's floors, and the source judges them. That changes the commit's format, both protocols and the three clients.
