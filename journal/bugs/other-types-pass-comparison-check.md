# `postgres check` passed the order of an interval, and constants of several types

- **Found by:** an independent test (model-labelled) of views on PostgreSQL.
- **How it showed:** `top.by` on an `interval` ranked `23 hours` above `2 days`. `row.deposit != 0` on `money`, `row.due != '18:00+00'` on `timetz`, and the order of an enum from `map` differed from SQL too.
- **Cause:** the check had no rule for these types, and followed no value through `map`, `min` or `max`.
- **Fix:** it refuses the order of `interval` and `money` and their comparison with a number, and checks constants of `timetz`, `inet`, `cidr`, `macaddr` and arrays. It follows `min`, `max` and one call of `map`.
- **Test:** `TestComparisonOfEscapedPartsAndOtherTypesIsChecked`.
- **Cost:** such views are refused. Chains of `map` and the order of `timetz` have [their own entry](view-comparison-passes-check-remainder.md).
