# `verify` exited with 0 beside a cache that it did not check

- **Found by:** an independent test (model-labelled).
- **How it showed:** a drained cache, or one with an earlier configuration, gave about 50 answers past their budget.
- **Cause:** only active caches were read, and the exit code depended on the total of checked rows.
- **Fix:** drained caches are read too. The exit code is 4 if a cache has no checked row, or its reads have failed for the last 10 s.
- **Test:** `TestCacheWithoutPositiveEvidenceIsUnchecked` and `test/knownbugs/testdata/suspects/verify-passes-unchecked-cache/regression`.
- **Cost:** a stopped cache, or a shard without a sampled row, now gives exit code 4.
