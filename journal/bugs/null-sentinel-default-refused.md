# A test for null with a sentinel default was refused

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it showed:** `postgres check` refused `(row.shipped ?? '9999-12-31') == '9999-12-31'` on `timestamptz` and `(row.discount ?? -1) == -1` on `money`, in 3 of 3 runs. Such views equalled SQL, and stopped at an upgrade.
- **Cause:** [an earlier fix](default-skips-comparison-check.md) took each default that SQL can parse as a value of the column.
- **Fix:** a string or number constant that equals the default of the compared side passes again.
- **Cost:** the earlier bug is open again: the view differs from SQL if a row holds the sentinel's value.
- **Test:** `TestDefaultsAndUnescapedSeparatorsAreChecked`, in which the comparisons with a side's own default moved from refused to accepted.
