# Python and TypeScript commits failed on a link that takes 3 s (narrowed)

- **Found by:** a review of shared-uplink-expires-go-commits.md for the same mistake (model-labelled), area clients.
- **How it showed:** behind a proxy that delays each commit by 3 s, every commit raised `UnknownOutcomeError`.
- **Cause:** a first attempt lived 2 s, and left no time for a second. A timeout also discarded the sample of the cache's clock, so the next commit crossed the link twice.
- **Fix:** an attempt also lives as long as the client's last commit took, and the sample stays unless the client moves to another cache.
- **Test:** `test_attempt_after_slow_commit_lives_longer` in `clients/python/tests`, its twin in `clients/typescript/test`, and the expected failure in `test/knownbugs`.
- **Cost:** after a slow or failed commit, the next one leaves a silent cache later, or not at all.

The first slow commit still fails, and so does one that must renew the sample, as every 30 s. The client sees the same silence from a paused cache, which it must leave in time. Keeping
the first attempt open beside the second, as the Go client does, was not tried.
