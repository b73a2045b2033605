# Read each table as its owner

A function in an index [ran as the connector](bugs/index-function-reads-other-tables.md) during a load.

| option | result |
| --- | --- |
| `SET ROLE`, or `COPY` | Rejected earlier, as the bug's entry describes. |
| A login for each owner | Not built. Each needs a password, an authentication rule and a URL, and the first load would have to import the slot's snapshot. |
| A list of trusted owners | Not a fix. |
| A `SECURITY DEFINER` function of a role with only `SELECT` | It loses its grant when a migration replaces the table. Kept only for forced row security, which hides rows from the owner. |
| **Such a function, owned by the table's owner** | Chosen. It needs no role, grant or credential, and a replaced table is read as before. |

The earlier prototype returned an open cursor, on the guess that only the planner calls the owner's functions. That was wrong: a bitmap scan of a partial BRIN index
evaluates its predicate during the `FETCH`, and `TestExecutorHasOnlyTheOwnersPrivileges` then read the other table. The function now runs the query to its end.

The function takes no SQL and serves only connectors, so it gives neither them nor, after `pg_dump --no-owner --no-acl`, any other role the owner's privileges.
Each statement locks the table and then looks its owners up outside the snapshot, so a change of owner during a load is covered.
Two things are trusted, as in any query: the owner of a table's schema, who can substitute another table, and a role that may create operators in the schema of a key's extension type.

A cluster with one million rows was ready in 3.9, 4.8 and 4.3 s, against 3.8, 4.4 and 3.4 s with cd0fa5f (alternating, four cores of a busy machine).
Each statement of any load takes two more round trips. A new owner needs the SQL of `check` before its table can be loaded.

## The resulting rule

PostgreSQL runs the functions in a table's indexes as the role that reads it. Unless its owner is a superuser or the connector's role, a load therefore reads
a table as its owner, through a function that `check` prints. A load after a change to a new owner waits for that SQL. Under `FORCE ROW LEVEL SECURITY`, a role with
only `SELECT` and `BYPASSRLS` takes the owner's place. `check` adds the `USAGE` and `EXECUTE` that key operators and index functions need.
As in any query, the owner of a table's schema is trusted not to substitute another table.
