# A constant with a key part's separator is refused (open)

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it shows:** `postgres check` refuses `code != 'n/a'` with `<code>/<id>`, and `hour < '12:00'` with `<hour>:<rest>` over a `time`. Both equalled SQL on the test's rows before [the check of split parts](full-pattern-splits-checked-column.md).
- **Cause:** `checkSeparator` rejects each constant that contains the separator.
- **Why it is open:** such views differ from SQL for the code `n/a` or the time `12:30`, so accepting them permits a wrong answer. No fix was attempted.
- **Test:** `test/knownbugs/testdata/postgres/constant-with-separator-refused/regression`, an expected failure.
