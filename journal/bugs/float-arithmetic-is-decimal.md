# A view computed with a float otherwise than SQL

- **Found by:** a model's review of [the comparison of a `real`](real-compares-as-decimal.md).
- **How it showed:** for a `real` of 0.1, `row.share * 100 > 10` was false in a view and true in SQL. `postgres check` passed.
- **Cause:** a view computes exactly with the shortest decimal text. SQL computes with the binary value, and rounds each result.
- **Fix:** `postgres check` and `config apply` refuse arithmetic, `round` and `sum` on a float, and a choice between a `real` and a number that SQL would convert. The repair is `float()`, which states the decimal meaning, or `numeric`.
  A sign, `abs`, `ceil` and `floor` pass, and their result is still a float, also in a view above. Types and fingerprints are unchanged, so a stored view opens and keeps its rows.
- **Rejected on paper:** binary arithmetic. SQL's sum of floats depends on the order of its terms, which an incremental view cannot repeat.
- **Tests:** `TestCompileRecordsFloatArithmetic`, `TestCheckRefusesArithmeticOnAFloat`.
- **Cost:** a new or changed view of that kind needs an edit. Nothing for each row.
- **What remains:** a stored view keeps the decimal meaning until it is repaired. `postgres check` reports it.

## Review

Model-labelled, by a model that did not write the text above. Its tests fail without the fix. A node can recognize such a stored view, so it could refuse it. That would stop a served view during an upgrade, which must need no stop, and has had no attempt.
