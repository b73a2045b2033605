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
- **A session knows both floors when it raises one,** so that argument does not cover it.

**Attempt, not kept:** before a commit raised a connection's floors, one in a listed gap became the highest index, which every cache refuses.
The script still showed the bug in 3 of 3 runs, because the commit returns before the settings list the gap. With the commit 2 s later, it passed in 3 of 3.
An idle Go client would learn the gap up to 20 s late.

**Fix for a Redis connection:** it judges the earlier floor later. When its highest floor rises by `MinEpochJump` or more, by a commit or a read, it keeps the earlier one.
Its session reads are `invalid_floor` if an epoch's gap has that floor, and `unavailable` while the cache cannot tell: the raised floor is at or above `ComputeEpochLimit`.

- **Test:** `TestRaisedFloorIsJudgedByTheGapOfItsEpoch`. The script, in its form for a connection, then got a refusal.
- **Cost:** one pass over the floors for each write and each run of reads, not measured. With the embedded source, a connection whose floor rises by a million at once is refused while its cache lags that floor by a million.

**What remains:** a session of the Go, Python or TypeScript client, which `history/commit-hides-lost-floor` now shows.

**Left to try, not attempted:** such a session keeps the earlier floor too, until a read with that floor gets an as-of at or above the raised one. Tokens and cookies would have to carry it, which changes their format in three clients.
A client would also need the kind of source, because an LSN rises by a million with each megabyte of WAL.
