# Reads were refused after DDL on a busy host

- **Found by:** `TestOnlineChangesRefuseNoRead` in CI. On three cores beside other tests, it failed 5 of 12 runs.
- **Cause:** there were two, both under a budget that allowed an answer.
  - A key that is overwritten between DDL and its record has no value until a loader restores it. A read waited for that only while the table was under 1 s old, and the inspection, the record and the patch took longer.
  - A page was repeated only twice, within 300 ms, while its replica had an outdated status that the cache's stream had not reached.
- **Fix:** a read waits until the table is 2 s old, which is still within its default timeout. A page is repeated up to five times, with growing delays.
- **Cost:** a read that cannot be answered in the first 2 s of a reload gets its refusal up to a second later.
- **Test:** that test, and `TestPageIsRepeatedWhileTheStreamLagsBehindDDL`.
