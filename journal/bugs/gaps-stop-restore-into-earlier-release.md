# A restore into nodes of 681ca51c could not finish

- **Found by:** an independent test of [the list of gaps](second-restore-meets-lost-floor.md) (model-labelled).
- **How it showed:** the new `freshpath restore` wrote every row of a restored cluster's backup to nodes of 681ca51c, and then failed with `too old for this change: json: unknown field "gaps"`. The cluster refused all reads.
- **Cause:** a leader refuses a change with an unknown field, and the command passed on the backup's gaps although the leader had reported none of its own.
- **Fix:** such a leader gets no gaps.
- **Test:** `TestLeaderOfEarlierReleaseGetsNoGaps`.
