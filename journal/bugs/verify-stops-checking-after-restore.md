# `verify` checked nothing after a restore

- **Found by:** an independent test (model-labelled).
- **How it showed:** every read failed with 421, nothing was printed, and the exit code was 0.
- **Cause:** failures were only counted.
- **Fix:** it exits with an error once a cache belongs to another cluster and none to the audited one.
- **Test:** `test/knownbugs/testdata/suspects/verify-stops-checking-after-restore/regression`.
- **Cost:** none.
