# A frozen replica's age labeled a miss (narrowed)

- **Found by:** a model's reading, as the remainder of [the unverified label](unverified-age-labels-answer.md). It has not been shown with real processes.
- **Cause:** a fill from before the window took the replica's own age if the cache had no watermark for its index. A replica that was frozen while cut off understates that age.
- **Fix:** with the embedded source, such a fill has only the age that the cache's own watermarks give its index. Without one, the read escalates or is refused.
- **What failed:** the first fix had refused every unverified age, also that of an outdated PostgreSQL table, and was reverted. Requiring a verified age in `mayUseMoment` changed no result, because these fills do not pass it.
  On PostgreSQL, this fix failed `TestOutdatedTableAgesWithItsViews` in 1 of 3 runs: a key of the outdated table was not degraded within a minute. A restarted cache has only the replica's age for such a table, so PostgreSQL is exempt.
- **Test:** `TestFillFromBeforeEveryWatermarkHasNoAge`, for a key and a page.
- **Cost:** 150 misses on a degrade path, in the tests' model of a cache whose replicas lag by 20 s:

  | cache | window | before | after |
  | --- | --- | --- | --- |
  | running, or started during the lag | covers the lag | 150 fresh | 150 fresh |
  | running | overflows | 150 degraded | 150 degraded |
  | started during the lag | overflows | 150 degraded | 150 escalated, or refused without tokens |

  The last row also applies to a lag of over 17 minutes, for which a cache keeps no watermark.
- **What remains:** the whole case on PostgreSQL. A fill that says whether its table is outdated would narrow it to those tables.
