# A view compared a `real` otherwise than SQL

- **Found by:** a model tester.
- **How it showed:** for a `real` of 0.1, `row.share > 0.1` was false in a view and true in SQL. `postgres check` passed.
- **Cause:** a view has the shortest decimal text of a float. SQL widens the binary value to `double precision`.
- **Fix:** the compiler records each `==`, `!=`, `<`, `<=`, `>`, `>=` and `in` of a `real` that can differ, and `postgres check` and `config apply` refuse the view with its repairs.
  Another `real`, a quoted literal that is the text of a `real`, and a number that is both its text and its binary value, such as `0` or `0.5`, give SQL's result and pass.
- **Rejected:** comparing binary values. It needs a second meaning of stored views behind the cluster version, and SQL has a rule for each pair of types.
- **Later:** [arithmetic](float-arithmetic-is-decimal.md) is refused too, and most comparisons of a stored view use binary values from cluster version 5.
- **Tests:** `TestCompileRecordsComparisonsOfARealThatDifferInSQL`, `TestCheckRefusesComparisonOfARealThatDiffersFromSQL`.
- **Cost:** a file with such a comparison needs an edit. Nothing for each row.
