# A function of a table's owner reads as the connector's role

- **Found by:** an independent test (model-labelled), as the remainder of [its writes](reload-runs-table-owner-function.md).
- **Symptom:** the owner of one mapped table learns a value of another, on which it has no privilege.
- **Cause:** PostgreSQL evaluates the constant calls in a table's indexes when it plans any query of it, as the querying role.
- **State:** open. `SET ROLE` does not confine a function, which can reset it. `COPY` of a table plans nothing, but reads no range of pages, so it would block DDL for a whole load, and it omits generated columns.
  To refuse tables with such functions would refuse ordinary schemas. A second login role for each table would close it.
  Left to try: read through a `SECURITY DEFINER` function whose owner is a `NOLOGIN` role with only that table. A review (model-labelled) showed that on 18.6 with a range of pages.
- **Test:** the expected failure in `test/knownbugs`.
