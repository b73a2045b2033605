# A partition's row filter that is added and dropped between two inspections hides changes (open)

- **Found by:** an independent test (model-labelled) of the PostgreSQL source.
- **Symptom:** while every connector was down, a partition was added to the publication with a row filter, updated, and dropped from it. Its key stayed fresh with the old value.
- **Cause:** the partition has no row in `pg_publication_rel` before or after, no other catalog row that is inspected changes, and the stream omits the update. A connector therefore sees the same as if none of the three statements had run.
- **State:** open. With its own row in the publication, a partition would show the filter by a new OID. But only the publication's owner can add that row, so each new partition would block its table until then.
  An event trigger could record the statement, but needs a superuser, and would run in the application's DDL. Neither was built.
- **Prototype, not kept:** the connector streamed from two publications, since `pgoutput` joins their filters with `OR`. With the filter in one of them, the update arrived. It failed in four other cases:

  | case | result |
  | --- | --- |
  | the filter is in both publications | The old value stayed fresh. |
  | a partition briefly has a column list in one | Every replay failed with `cannot use different column lists`, so other tables stopped too. |
  | PostgreSQL 17.10, with a change in the slot from before the second publication | Every replay failed with `publication does not exist`. |
  | the table leaves freshpath's publication and then loses its primary key, as the manual advises | The application's `UPDATE` failed, because the second publication still had the table. |

  A snapshot could end the second and the third.
- **Tried in SQL:** the slot keeps the deleted row of `pg_publication_rel`, and `EXPLAIN ANALYZE` of a bitmap index scan counts it: 0 before the filter, and 1 after it and a `VACUUM`.
  But the count stayed 1 when that row was vacuumed and a second filter was added and dropped. Each heartbeat would also depend on a forced plan.
- **Test:** the expected failure in `test/knownbugs`.
- **Since fixed:** see [the decision](../postgres-partition-filters.md). The script is now a regression test.
