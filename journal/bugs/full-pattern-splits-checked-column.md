# The check required a constant that a split key part never equals

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it showed:** with `x:<day>-<id>` as both the input's `key` and `from`, `day` is `2027`. `day == '2027-03-01'` passed the check and had the fresh count 0 instead of 1, in 3 of 3 runs.
- **Cause:** a view's key does not escape its separators, and the check took each part of an equal pattern as a whole column.
- **Fix:** a compared key part carries the unescaped literal at which it ends. The check refuses a constant that contains it, and accepts one that can precede it in the column's text.
- **Test:** `TestDefaultsAndUnescapedSeparatorsAreChecked`.
- **Cost:** such views are refused.
- **Remainder:** [later parts and selected parts](string-default-or-split-part-passes-check.md).
