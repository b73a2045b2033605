# A function of a table's owner reads as the connector's role

- **Found by:** an independent test (model-labelled), as the remainder of [its writes](reload-runs-table-owner-function.md).
- **Symptom:** the owner of one mapped table learns a value of another, on which it has no privilege.
- **Cause:** PostgreSQL evaluates the constant calls in a table's indexes when it plans any query of it, as the querying role.
- **State:** open. `SET ROLE` does not confine a function, which can reset it. `COPY` of a table plans nothing, but reads no range of pages, so it would block DDL for a whole load, and it omits generated columns.
  To refuse tables with such functions would refuse ordinary schemas. A second login role for each table would close it.
- **Attempts,** as SQL prototypes on 18.6, neither of which was built into the connector:
  - A `SECURITY DEFINER` function, owned by a `NOLOGIN` role with only that table, opens a cursor for each chunk. The index function then read nothing, and the result still named its table.
    But after a migration that replaces the table, the read failed with `permission denied`, where the connector's default privileges let it succeed. Each such migration would block its table until an administrator acts.
    A fallback to the direct read is no remedy, because the table's owner can revoke the grant. And after a restore of `pg_dump --no-owner`, a superuser owned the function, which would give the index function that role.
  - The reader looks for such indexes first, so that only their tables need the function. `CREATE INDEX` does not wait for the reader's lock, and an index that was created between the two statements read the other table.
- **Test:** the expected failure in `test/knownbugs`.
- **Since fixed:** see [the decision](../postgres-table-owners.md). The script is now a regression test.
