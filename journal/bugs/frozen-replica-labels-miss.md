# A frozen replica's age labeled a miss (narrowed)

- **Found by:** a model's reading, as the remainder of [the unverified label](unverified-age-labels-answer.md). It has not been shown with real processes.
- **Cause:** a fill from before the window took the replica's own age if the cache had no watermark for its index. A replica that was frozen while cut off understates that age.
- **Fix:** such a fill has only the age that the cache's own watermarks give its index. Without one, the read escalates or is refused.
  An answer of an outdated PostgreSQL table keeps the replica's age. A field of the response names those answers. 681ca51c does not send it, so before cluster version 5 every PostgreSQL table keeps that age.
- **What failed:** the first fix had refused every unverified age, also that of an outdated PostgreSQL table, and was reverted. Requiring a verified age in `mayUseMoment` changed no result, because these fills do not pass it.
  On PostgreSQL, this fix failed `TestOutdatedTableAgesWithItsViews` in 1 of 3 runs: a key of the outdated table was not degraded within a minute. A restarted cache has only the replica's age for such a table, so PostgreSQL was first exempt as a whole.
  The failure needs a restarted cache that has learned the table's status: `observeOutdatedTable` then ends the escalation, and the fill is refused with `age=unknown`. Without the status, the read escalates.
  With the field ignored, the test failed in 1 of 9 runs, and in 4 of 4 under more load. With the field, it passed in 18 of 18, of which 12 had that load.
- **Test:** `TestFillFromBeforeEveryWatermarkHasNoAge`, for a key and a page on both sources. `TestRestartedCacheLabelsOutdatedTableWithReplicaAge` fails in the model if the field is ignored.
- **Cost:** 150 misses on a degrade path, in the tests' model of a cache whose replicas lag by 20 s:

  | cache | window | before | after |
  | --- | --- | --- | --- |
  | running, or started during the lag | covers the lag | 150 fresh | 150 fresh |
  | running | overflows | 150 degraded | 150 degraded |
  | started during the lag | overflows | 150 degraded | 150 escalated, or refused without tokens |

  The last row also applies to a lag of over 17 minutes, for which a cache keeps no watermark.
- **What remains:** outdated tables, and PostgreSQL before cluster version 5.
