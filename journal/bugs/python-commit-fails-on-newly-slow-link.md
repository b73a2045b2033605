# Python and TypeScript commits failed on a link that takes 3 s (narrowed)

- **Found by:** a review of shared-uplink-expires-go-commits.md for the same mistake (model-labelled), area clients.
- **How it showed:** behind a proxy that delays each commit by 3 s, every commit raised `UnknownOutcomeError`.
- **Cause:** a first attempt lived 2 s, and left no time for a second. A timeout also discarded the sample of the cache's clock, so the next commit crossed the link twice.
- **Fix:** as in the Go client, every attempt lasts until the commit's timeout. After 2.75 s of silence another cache gets one too, and the first stays open. A first fix extended an attempt by the
  duration of the last commit. It still failed the first slow commit, and caused failed-commit-disables-python-failover-remainder.md.
- **Test:** `test_commit_survives_a_link_that_has_just_slowed` in `clients/python/tests`, and its twin in `clients/typescript/test`.
- **Cost:** a commit that is interrupted, or refused after an attempt without a reply, raises at its timeout of 5 s, in place of 2 s. A Python commit that has left a silent cache returns up to 50 ms later,
  when its other thread has stopped reading. Without that wait, a test closed its client under the thread, and the TLS handshake of its next connection failed.
- **What remains:** python-commit-fails-on-newly-slow-link-remainder.md.
