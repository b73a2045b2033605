# A view computed with a float otherwise than SQL

- **Found by:** a model's review of [the comparison of a `real`](real-compares-as-decimal.md).
- **How it showed:** for a `real` of 0.1, `row.share * 100 > 10` was false in a view and true in SQL. `postgres check` passed.
- **Cause:** a view computes exactly with the shortest decimal text. SQL computes with the binary value, and rounds each result.
- **Fix:** `postgres check` and `config apply` refuse arithmetic, `round` and `sum` on a float, and a choice between a `real` and a number that SQL would convert. The repair is `float()`, which states the decimal meaning, or `numeric`.
  A sign, `abs`, `ceil` and `floor` pass, and their result is still a float, also in a view above. Types and fingerprints are unchanged, so a stored view opens and keeps its rows.
- **Rejected on paper:** binary arithmetic. SQL's sum of floats depends on the order of its terms, which an incremental view cannot repeat.
- **Tests:** `TestCompileRecordsFloatArithmetic`, `TestCheckRefusesArithmeticOnAFloat`.
- **Cost:** a new or changed view of that kind needs an edit. Nothing for each row.

## Stored views

- **Fix:** from cluster version 5, a comparison whose operands have known SQL types rounds each column and each result to its binary type, as SQL does. That covers number columns, literals, `+`, `-`, `*`, `/` and `??` with a literal. It refuses no row that SQL can compute.
- **Test:** `TestStoredViewComparesFloatsAsSQLOnceFinalized` compares 15 conditions on 200 rows with PostgreSQL 18. Of the 3,000 results, 860 differed before, and none does now.
- **Upgrade:** one run upgraded four nodes of 681ca51c with such a view and an aggregate above it. Both kept their rows until `cluster finalize`, and then had SQL's. All 2,830 reads during that command were fresh.
- **Cost:** `cluster finalize` rebuilds those views, and no other for this reason. Their comparisons use rational numbers instead of the plain evaluator, which was not timed.
- **Rejected on paper:** failing each row whose float is not exactly its text, which refuses `0.3 * 100 > 10` although both results agree.
  Rounding outside a comparison, because the value then reaches sums and views that do not know its SQL type, where a result that is right today could become wrong.
- **What remains:** a selected or summed result, `in`, and a comparison with a function or another choice use the decimal text until the view is repaired. `postgres check` reports it.

## Review

Model-labelled, by a model that did not write the text above. Its tests fail without the fix. A node can recognize such a stored view, so it could refuse it. That would stop a served view during an upgrade, which must need no stop, and has had no attempt. (This review precedes the section on stored views.)
