# An ordering of `text` with the syntax of `timetz` fails its row (open)

- **Found by:** a review (model-labelled) of [the fix that added the refusal](view-comparison-passes-check-remainder.md).
- **How it shows:** `row.opens < row.closes` fails for the `text` values `15:00:00+00` and `18:00:00+05`, for which SQL returns true. `string()` on both avoids it.
- **Cause:** an evaluator does not know the types of columns, so `checkZonedTimes` recognizes a `timetz` by its syntax.
- **Why it is open:** without the refusal, real `timetz` columns get wrong answers. A fix must deliver column types to builders, and none was attempted.
- **Test:** `test/knownbugs/testdata/postgres/text-shaped-like-timetz-refused/regression`, an expected failure.
