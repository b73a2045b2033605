# The publication makes the application's updates fail after DDL

- **Found by:** the project's own records, as a limit in the manual.
- **Symptom:** after `DROP CONSTRAINT` of a mapped table's primary key, or a virtual column under `REPLICA IDENTITY FULL`, PostgreSQL rejected its updates and deletes.
- **Cause:** PostgreSQL requires a usable replica identity of each table whose updates are published. A connector may not alter the publication, and would be too late for the same transaction.
- **Fix:** none. 24b40ce added two event triggers, which moved such a table to a publication without actions in the DDL's own transaction, and back once it had an identity. That closed this case, but it was undone, because the triggers harmed the database under plain use: [DDL time](event-trigger-slows-unrelated-ddl.md), [dumps](dump-without-schema-fails-restore.md), [updates](inherited-full-identity-fails-updates.md) and [concurrent DDL](concurrent-ddl-misleads-event-trigger.md). They also needed a superuser, and could not cover `DROP INDEX CONCURRENTLY`, which invalidates the index before its command ends.
- **Test:** the expected failure in `test/knownbugs`.
