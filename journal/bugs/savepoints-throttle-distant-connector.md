# Concurrent transactions with a savepoint keep a distant connector behind (open)

- **Found by:** an independent test (model-labelled).
- Trigger: plain use. 48 concurrent transactions of 1,000 rows write 10,000 rows a second together, each inside one savepoint, as an ORM's nested block does. Nothing is rolled back. The round trip from the connector to PostgreSQL is 120 ms. A connector near the server should not be affected (inferred).
- Cause (inferred from the code and the control): `removeAbortedChanges` (internal/role/source/postgres/transaction.go) blocks the stream for a query before each block and at the commit, and first waits for the heartbeat's `controlMutex`. The journal expects one query for each 4 MB. But `logical_decoding_work_mem` is shared by all open transactions, so their blocks shrink as their number grows.
- Suggested fix: keep all runs of a transaction, and ask once at its commit, for all their IDs in one statement. Collect the commits that are already received into one such query, or send it with the heartbeat that the gate needs anyway.
- **Test:** `test/knownbugs/testdata/postgres/savepoints-throttle-distant-connector/run`, as an expected failure.
