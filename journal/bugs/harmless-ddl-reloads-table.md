# Migrations that alter no value reloaded their table

- **Found by:** an independent test (model-labelled) of the PostgreSQL source.
- **Symptom:** four migrations refused and reloaded a table: `REINDEX CONCURRENTLY`, a new primary key, a new default beside a rewrite, and an update between two `DROP COLUMN` statements.
- **Cause:** the first two changed the one index that the record named.
- **Fix:** the record names every suitable index, and a reload follows only if none has lasted and rows have changed under a wide identity meanwhile. For the fourth, a column whose catalog row is unchanged has never been renamed, so its position does not matter. The third remains. `ALTER cents SET DEFAULT 0, ADD token uuid DEFAULT gen_random_uuid()` leaves the same catalog and stream as that statement with `ALTER cents TYPE integer USING cents * 2`: a new file, and a new `xmin` of the column. Only reading the rows, which is the reload, or a `table_rewrite` event trigger tells them apart.
- **Test:** `TestDDLThatAltersNoValueCausesNoReload`, `TestUpdateBetweenDroppedColumnsCausesNoReload`.
- **Cost:** none.
