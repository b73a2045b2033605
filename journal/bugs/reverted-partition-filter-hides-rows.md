# A partition's row filter that is added and dropped between two inspections hides changes (open)

- **Found by:** an independent test (model-labelled) of the PostgreSQL source.
- **Symptom:** while every connector was down, a partition was added to the publication with a row filter, updated, and dropped from it. Its key stayed fresh with the old value.
- **Cause:** the partition has no row in `pg_publication_rel` before or after, no other catalog row that is inspected changes, and the stream omits the update. A connector therefore sees the same as if none of the three statements had run.
- **State:** open. With its own row in the publication, a partition would show the filter by a new OID. But only the publication's owner can add that row, so each new partition would block its table until then.
  An event trigger could record the statement, but needs a superuser, and would run in the application's DDL. Neither was built.
  Left to try: stream from two publications, since `pgoutput` joins their filters with `OR`. A review (model-labelled) showed that this works.
- **Test:** the expected failure in `test/knownbugs`.
