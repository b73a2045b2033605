# A Python or TypeScript commit without a clock sample fails on a link that takes 3 s (open)

- **Found by:** the author of python-commit-fails-on-newly-slow-link.md (model-labelled), area clients.
- **How it shows:** behind a proxy that delays each `FCOMMIT` by 3 s, a client's first commit raises `UnknownOutcomeError`. So does one that renews the sample, as every 30 s. Nothing is written.
- **Cause:** an attempt needs the cache's time for its expiry, and a refused attempt is what states that. Two crossings exceed the commit's 5 s.
- **Fix:** none. An attempt without an expiry could overwrite the caller's next commit. Where the size of the commit is what takes the time, a small query for the clock would help, as the Go client has. That is not built.
- **Test:** the expected failure in `test/knownbugs`.
