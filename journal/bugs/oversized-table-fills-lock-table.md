# Each attempt to load an oversized table filled PostgreSQL's lock table

- **Found by:** the fix of [a parallel load](parallel-load-exhausts-lock-table.md) (model-labelled), as its remainder.
- **Symptom:** a table whose partitions and indexes exceed the lock table was tried without end, and each attempt could fail other statements with SQLSTATE 53200.
- **Cause:** the loader treated the failure as transient, and only delayed the next attempt. A new session reset that delay.
- **Rejected:** a refusal by the settings alone. The lock table grows into unused shared memory, so tables above its documented size can load.
- **Fix:** a failure counts if the table needs more than the documented size, and others hold under a tenth of that. After two, the connector refuses the load without locking a partition, and names the setting. It tries again once the table needs fewer locks, or after a restart of the server or of itself.
- **Test:** `TestTableThatExceedsLockTableIsRefusedUntilItShrinks`.
- **What remains:** the snapshot and two attempts of each connector still fill the lock table for a moment. Attempts continue, at up to 10 minutes apart, while other sessions hold over a tenth of it. Reads of single rows, as for an omitted TOAST value, are not covered. The table does not load. `test/knownbugs/testdata/postgres/oversized-table-fills-lock-table-remainder/run` is the expected failure.
