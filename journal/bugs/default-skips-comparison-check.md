# A default with `??` hid a misspelled constant from `postgres check` (open)

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it showed:** `(row.discount ?? 0) != 0` on `money` and `(row.opens ?? '09:00') == '09:00'` passed the check and had another fresh count than SQL, in 3 of 3 runs.
- **Cause:** the check took each comparison with the side's own default as a test for null. A numeric default also gave both sides a common form.
- **Attempt:** such a constant was checked if SQL would parse it as a value of the column's type. That [refused correct tests for null](null-sentinel-default-refused.md) and was reverted. `money` or `interval` beside another number than its default is still refused (`TestDefaultsAndUnescapedSeparatorsAreChecked`).
- **Test:** `test/knownbugs/testdata/postgres/default-of-other-type-passes-check/regression`, an expected failure.
- **Related:** [defaults of string types](string-default-or-split-part-passes-check.md).
