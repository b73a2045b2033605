# Python and TypeScript check a late reply against a replaced `max_stale`

- **Found by:** an independent test (model-labelled), as a lead.
- **How it showed:** `config apply` changed a path from `degrade` to `refuse` while one of two caches was cut off, and suspended that cache. A Python cluster client read from the other, confirmed cache through a link with a delay of 500 ms.
  In 7 of 12 reads it returned the value as degraded, at an age of 526 ms under a budget of 200 ms.
- **Cause:** both packages took `max_stale_ms` from `FDESCRIBE`, which any cache answers, also one that awaits its settings.
- **Fix:** the option `WITHMAXSTALE` puts the limit of the answer itself into each result, as the Go client's protocol does.
- **Rejected:** an error in place of a suspended cache's description. A client of that cache alone would raise it in place of `StaleError`, and a cache that nobody has reached would still describe the old limit.
- **The Go client:** a suspended cache renews no lease of a local cache. One that neither the cluster nor the command reaches does, if the client hears from no cache with recent settings, because a source outage looks the same.
  `config apply` then exits with 1: that is the remainder of [the unconfirmed budget](known-16-unconfirmed-budget.md).
- **Cost:** 19 bytes in each read, and up to about 12 in each result.
- **Test:** `TestResultsIncludeMaxStaleOnRequest`, `test_late_reply_is_not_fresh_despite_outdated_max_stale` in Python, and "a late reply is not fresh, whichever max_stale_ms is described" in TypeScript.
