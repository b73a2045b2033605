# A search in `citext` for a date or a number is refused (open)

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it showed:** `postgres check` refused the correct `row.file_name contains day` in 3 of 3 runs. `string(day)` is accepted.
- **Cause (from the code):** `canHaveLetters` exempts only integers. Dates and `numeric` have letters only in `NaN`, `infinity` and `BC`.
- **State:** open. It is a regression from [the check of such searches](citext-search-for-integer-part-refused.md). Exempting both types would accept a result that differs from SQL for those values, and was not tried.
- **Test:** the expected failure in `test/knownbugs`.
