# A default with `??` hid a misspelled constant from `postgres check`

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it showed:** `(row.discount ?? 0) != 0` on `money` and `(row.opens ?? '09:00') == '09:00'` passed the check and had another fresh count than SQL, in 3 of 3 runs.
- **Cause:** the check took each comparison with the side's own default as a test for null. A numeric default also gave both sides a common form.
- **Fix:** such a constant is checked if SQL would parse it as a value of the column's type. A sentinel such as `'never'` or `'0000-00-00'` still passes, as does one default on two compared columns. `money` or `interval` beside a number is refused whatever its default.
- **Test:** `TestDefaultsAndUnescapedSeparatorsAreChecked`.
- **Cost:** a test for null is refused if its sentinel is a valid value in another spelling, as `'9999-12-31'` is for a timestamp, or a number beside `money` or `interval`. `== nil` replaces it.
- **Remainder:** [defaults of string types](string-default-or-split-part-passes-check.md).
