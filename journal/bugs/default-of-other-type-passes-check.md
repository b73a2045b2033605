# A default of another type hides a comparison from `postgres check` (open)

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it shows:** `(row.parent_id ?? id) == id` on `integer`, `(row.is_gift ?? 'false') == 'true'` on `boolean` and `(row.options ?? '{}') == '{}'` on `jsonb` pass the check, and their fresh counts are below those of SQL.
- **Cause:** `describeComparedValue` unites the forms of the column and its default. A `jsonb` field can have any form.
- **Why it is open:** the attempt for a side's own default [refused correct views](null-sentinel-default-refused.md), and `(row.parent_id ?? id) == id` is likewise a correct test for null if no row is its own parent. A `jsonb` value can be a string. No fix was attempted for a constant that differs from the default.
- **Test:** `test/knownbugs/testdata/postgres/default-of-other-type-passes-check/regression`, an expected failure.
