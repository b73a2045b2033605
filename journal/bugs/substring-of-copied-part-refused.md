# A substring was refused above a view with another separator

- **Found by:** an independent test (model-labelled) of views on PostgreSQL, with [related bugs](omitted-tag-braces-regressions.md).
- **How it showed:** `postgres check` refused `year == '2027'` above the key `<day>-<store>-<id>`.
- **Cause:** the hyphen was taken as the end of the date.
- **Fix:** before a placeholder that spans parts, such a part is a substring [if its type has the separator](other-separator-skips-join-check.md).
- **Test:** `TestComparisonOfEscapedPartsAndOtherTypesIsChecked`.
- **Cost:** it compares as plain text.
