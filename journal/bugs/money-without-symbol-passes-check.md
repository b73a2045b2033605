# An amount of money with a comma and no symbol passed the check

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it showed:** `row.total == '1,000.00'` passed `postgres check`, and was false where SQL's was true, in 3 of 3 runs.
- **Cause (from the code):** `decimalPattern` allows no comma, and `dollarPattern` required `$`.
- **Fix:** the symbol is optional in `dollarPattern`. Such a view is now refused.
- **Test:** `TestComparisonOfEscapedPartsAndOtherTypesIsChecked`.
