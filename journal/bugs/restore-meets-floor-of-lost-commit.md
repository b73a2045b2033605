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

## The Go, Python and TypeScript sessions

A restore changes the cluster ID, which makes their tokens foreign, so this concerns `declare-lost`.

**Fix:** descriptions list the gaps of the epochs, and `FDESCRIBE` has the epoch limit too. Before a commit or a conflict raises the floors, the session compares them with the gaps.
If one is lost, the floor of all paths becomes the highest index. Tokens and cookies carry that in their present format, and every cache refuses it. The commit's result is unchanged.
This is the attempt above with the wait that it lacked: while the commit's index is at or above the epoch limit, the client fetches descriptions, for up to 3 s.
After that timeout, or the end of a Go caller's context, a floor of the last listed epoch that is 10^9 below the index counts as lost.

- **Tests:** `TestCommitDoesNotHideLostFloor`, `TestCommitSucceedsWithoutTheGapOfItsEpoch`, `test_floors.py` and `floors.test.ts`.
- **On processes:** each client committed right after the declaration, with a kept and with a lost floor, in 4 runs. Each kept session was answered and each lost one refused, also by its token in the Python client of 681ca51c. Those commits took 1.4 to 2.2 s, with the recovery.
- **Cost:** a comparison below index 10^15, which covers an embedded source that was never restored or recovered, and no wait with PostgreSQL. Otherwise one pass over the floors, not measured.
  There, a healthy commit fetches a description if both a floor and the client's description are a million commits old. That takes 50,000 commits a second for an idle Go client, and 500,000 for the others.
  If the describing caches lag by a million, such a commit takes 3 s longer. After the timeout, a session whose floor was kept can be invalid.

| Option, not built | Why not |
|---|---|
| The commit carries the floor, and is refused | A cache learns the gap after commits have resumed, so the source would have to judge. That changes three protocols. |
| The token keeps the earlier floor | A cookie has one index for each name, and two rises without a read between them need two. |
| A read with the earlier floor after each large rise | Every session that has been idle for a million commits pays a round trip, and needs the right to read. |

**What remains:**

- `RaiseFloor` with an index of the new epoch still hides a lost floor, which `history/commit-hides-lost-floor` now shows. In TypeScript it is synchronous, so it cannot wait for the gap.
- So does a merge of floors: of the cookies of overlapping requests, or of all paths after a table has moved.
- A client or a describing cache of 681ca51c makes no check. Nor is a floor judged after the timeout if the two epochs began within 17 minutes.
