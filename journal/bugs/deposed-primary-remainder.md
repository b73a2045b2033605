# A deposed primary confirms freshness if no connector reaches its successor

- **Found by:** an independent test (model-labelled) of failovers, as the remainder of [local commits](deposed-primary-local-commit.md).
- **Symptom:** a promoted standby commits without a majority, and reads of the old values stay fresh.
- **Cause:** in one execution the standby is down. In the other it is unreachable, promoted, and commits without a majority. The old primary and its connectors receive the same bytes in both.
- **State:** no fix is possible. The probes close every case in which a connector reaches the new primary once, also across a restart.
- **Test:** the expected failure in `test/knownbugs`.
