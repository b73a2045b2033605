# The check refused a substring before a long separator

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it showed:** over the key `draft:<day>-0<revision>/<id>`, the check refused `from: draft:<year>-0<rest>` with `year == '2027'`, in 3 of 3 runs.
- **Cause:** [an earlier fix](long-separator-skips-view-check.md) assumed that a separator of several bytes never occurs in a column.
- **Fix:** a constant passes if the column's text can start with it and the separator. It has no known cost.
- **Test:** `TestDefaultsAndUnescapedSeparatorsAreChecked`.
- **Remainder:** [a selected part](selected-substring-refused.md).
