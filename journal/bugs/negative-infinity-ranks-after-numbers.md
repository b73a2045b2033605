# `-Infinity` ranks above all numbers (open)

- **Found by:** an independent test (model-labelled) of views on PostgreSQL.
- **How it showed:** `max` of a `float8` was `-Infinity` beside 3.
- **Cause:** the field is a JSON string, and strings rank after numbers. An evaluator does not know the types of columns.
- **Attempt:** 6419239 moved the strings up to `-Infinity` before the numbers. It was undone, because it [misordered other strings](low-strings-rank-before-numbers.md). Moving only `-Infinity` would put that text before the empty string in a `text` column. A fix needs the column's type in the builder.
- **Test:** `test/knownbugs/testdata/postgres/negative-infinity-ranks-after-numbers/run`, an expected failure.
