# The publication made the application's updates fail after DDL

- **Found by:** the project's own records, as a limit in the manual.
- **Symptom:** after `DROP CONSTRAINT` of a mapped table's primary key, or a virtual column under `REPLICA IDENTITY FULL`, PostgreSQL rejected its updates and deletes.
- **Cause:** PostgreSQL requires a usable replica identity of each table whose updates are published. A connector may not alter the publication, and would be too late for the same transaction.
- **Fix:** the setup script creates two event triggers. In the DDL's own transaction they move such a table to the publication `NAME__suspended`, which publishes nothing, and back once it has an identity. Setting `REPLICA IDENTITY FULL` instead was rejected: it overrides the application's choice, and fails beside a virtual column.
- **Test:** `TestDDLNeverMakesUpdatesFail`, `TestPrintedSQLRepairsSuspendedTable`, `TestSetupWithoutSuperuserOmitsEventTriggers`.
- **Cost:** a superuser must run that statement. DDL took 0.3 to 6 ms longer beside 4,000 partitions, and a `DETACH` 28 ms, in one run on a busy machine. A primary key that is dropped and added in two statements now reloads its table.
- **Remainder:** `DROP INDEX CONCURRENTLY` invalidates the identity's index in a transaction of its own, before the command ends. A trigger at its start cannot help: it is not told the index, and the command fails if its transaction has written anything. PostgreSQL also refuses `SET UNLOGGED` for a published table.
