# A cache that had missed `config apply` called the new table invalid

- **Found by:** a model tester.
- **How it showed:** 7 of 16 watches ended with `unknown table` while one of two caches was cut off. Reads got the same error.
- **Cause:** only a cache that had just started treated its tables as incomplete, and only for some reads.
- **Fix:** reads and watches refuse an unknown table as `unavailable` while the cache awaits its settings, is cut off, or has expired settings.
- **Test:** `TestUnknownTableIsInvalidOnlyUnderConfirmedSettings` in `internal/role/cache`.
- **Cost:** such a cache gives a misspelled table the same refusal.
- **Second fix:** within its tightest budget of a partition, the cache still ended such a watch. It now does so only after a watermark that was issued after the watch began, and that its settings cover.
  `TestUnknownTableEndsNoWatchBeforeALaterWatermark` shows it. The error for a misspelled table takes that watermark longer, and during an outage of the source it is a refusal.
  A read is unchanged: until `config apply` has confirmed the change, it may be answered under the earlier settings.
