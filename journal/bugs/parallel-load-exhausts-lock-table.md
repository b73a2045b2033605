# A parallel load filled PostgreSQL's lock table

- **Found by:** a model tester, at 681ca51c.
- **Symptom:** a table with 3,500 partitions never loaded, and inserts into other tables failed with SQLSTATE 53200.
- **Cause:** each of four readers locked every partition and index, and several tables can load at once.
- **Fix:** large statements share half of the lock table through advisory locks; see [the bounds of a load](../postgres-load-bounds.md).
- **Test:** `TestLoadsStayWithinTheLockTable`.
- **Cost:** fewer readers above about 400 partitions with one index each, under the default settings. A table that no single query can lock still does not load.
