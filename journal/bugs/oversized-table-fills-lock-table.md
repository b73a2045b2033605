# Each attempt to load an oversized table fills PostgreSQL's lock table (open)

- **Found by:** the fix of [a parallel load](parallel-load-exhausts-lock-table.md) (model-labelled), as its remainder.
- **Symptom:** a table whose partitions and indexes exceed the lock table is tried without end, and each attempt can fail other statements with SQLSTATE 53200.
- **Cause:** the loader treats the failure as transient, and only delays the next attempt, by up to 10 minutes. A new session resets that delay.
- **Rejected:** a refusal by the settings alone. The lock table grows into unused shared memory, so tables above its documented size can load.
- **Tried and reverted:** b884edc9 refused the table after two failures at which other sessions held under a tenth of the lock table. In an independent test (model-labelled), two collisions with a short query
  then kept a loadable table refused, because that query had ended before `pg_locks` was counted. A refusal that expires would add little to the present delay.
- **Test:** `test/knownbugs/testdata/postgres/oversized-table-fills-lock-table/run`.
