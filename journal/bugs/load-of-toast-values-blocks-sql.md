# A load of large values blocked a migration for seconds

- **Found by:** a model tester, at 681ca51c.
- **Symptom:** during the load of 60,000 documents of 32 kB, an `UPDATE` behind an `ADD COLUMN` waited for 3.2 s.
- **Cause:** a statement was bounded only in heap pages, which hold just the pointers to TOAST values.
- **Fix:** each statement is sized by the bytes of the one before it, and has a timeout; see [the bounds of a load](../postgres-load-bounds.md).
- **Test:** `TestStatementOfLoadIsBoundedInBytes` and `TestTimeoutDividesStatementOfLoad`.
- **Cost:** about four more statements for each reader of a table with small rows, and more with hundreds of partitions.
