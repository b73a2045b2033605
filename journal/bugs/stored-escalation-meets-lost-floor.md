# A stored escalation meets a lost floor

- **Found by:** an independent test (model-labelled). A random run had shown it in 1 of 649,000 answers, just after a partition.
- **Promise:** B3. A floor that `declare-lost` has given up is refused.
- **Trigger:** a cache reaches the source in the new epoch before its stream or its settings do. The stream is older than two thirds of an `escalate` path's budget. Another read escalates a key that is absent, or was written in the epoch.
- **How it showed:** with paused replicas and `max_bypass_bandwidth: 0`, `FGET order:17 AFTER 10` gave about 10,000 fresh answers in which the order of commit 10 was absent. The script missed the shorter interval of the default bandwidth.
- **Cause:** the source judges the floors of an escalation, but `escalateKeys` stores the answer for other reads. The cache knows of no epoch, and the entry's as-of meets every earlier floor. Earlier scripts failed because they read a row from before the epoch, which is never stored.
- **Fix:** a cache stores no escalated answer whose as-of is `MinEpochJump` or more above both its stream and its listed gaps.
- **Test:** `test/knownbugs/testdata/history/stored-escalation-meets-lost-floor/regression`.
- **Cost:** with the embedded source, a cache whose stream is over a million commits behind escalates each such read again, within `max_rate`.
