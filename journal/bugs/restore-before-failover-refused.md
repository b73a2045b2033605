# A backup from before a failover was refused without a recovery

- **Found by:** an independent test (model-labelled) of failovers and upgrades.
- **Symptom:** the restored server was refused as a deposed primary until every connector's directory had been emptied.
- **Cause:** the comparison of timelines had no override.
- **Fix:** the refusal names a statement that accepts the server, after which a snapshot follows. The recovery is not automatic: a copy of the old primary's files, taken at the failover and restored, answers exactly as that primary does after a restart while the new one is unreachable and takes writes.
- **Test:** `TestBackupFromBeforeTheFailoverIsServedOnceAccepted` in `test/postgres`. It replaces the script, which demanded an unaided recovery. With separate processes, it runs the statement that `status` and the manual name, and compares every key on every cache with SQL, before and after. A second case has one connector that missed the failover.
- **Cost:** one statement by the operator.
