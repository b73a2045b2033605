# A cache that had missed `config apply` called the new table invalid

- **Found by:** a model tester.
- **How it showed:** 7 of 16 watches ended with `unknown table` while one of two caches was cut off. Reads got the same error.
- **Cause:** only a cache that had just started treated its tables as incomplete, and only for some reads.
- **Fix:** reads and watches refuse an unknown table as `unavailable` while the cache awaits its settings, is cut off, or has expired settings.
- **Test:** `TestUnknownTableIsInvalidOnlyUnderConfirmedSettings` in `internal/role/cache`.
- **Cost:** such a cache gives a misspelled table the same refusal. Within its tightest budget of a partition, before `config apply` has confirmed the change, it still calls the table invalid.
