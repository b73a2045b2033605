# Concurrent transactions with a savepoint keep a distant connector behind

- **Found by:** an independent test (model-labelled).
- Trigger: plain use. 48 concurrent transactions of 1,000 rows write 10,000 rows a second together, each inside one savepoint, as an ORM's nested block does. Nothing is rolled back. The round trip from the connector to PostgreSQL is 120 ms. A connector near the server should not be affected (inferred).
- Cause (inferred from the code and the control): `removeAbortedChanges` (internal/role/source/postgres/transaction.go) blocks the stream for a query before each block and at the commit, and first waits for the heartbeat's `controlMutex`. The journal expects one query for each 4 MB. But `logical_decoding_work_mem` is shared by all open transactions, so their blocks shrink as their number grows.
- **Fix:** a block that continues the last subtransaction needs no query. One query asks for the last subtransaction of every running transaction, and its answer holds for all that they wrote before the server's position then. The further the stream is behind, the more one query covers. The script's highest age was 1.2 s.
- **Rejected:** asking only at the commit. A rollback would no longer be a suffix of the changes, and ten commits a second would still need ten round trips.
- **Test:** `TestConcurrentSavepointsShareOneQuery`, `TestSpilledSavepointIsRolledBack` and `TestRandomStatementsMatchSQL`.
