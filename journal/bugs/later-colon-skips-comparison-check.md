# A later colon in a view's key kept a date from being checked

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it showed:** over the key `x:<day>-v<revision>:<id>`, `from: x:<day>-v<rest>` with `day == '2027-3-1'` passed the check and had the fresh count 0 instead of 1, in 3 of 3 runs.
- **Cause:** `AlignPattern` gives a placeholder no column if a later literal starts with the byte that its part escapes.
- **Fix:** comparisons and orderings get the column from `FindLeadingPart`. The alignment is unchanged, because joined keys and fingerprints depend on it.
- **Test:** `TestDefaultsAndUnescapedSeparatorsAreChecked`.
- **Cost:** such views are refused. The [guard for `timetz`](text-shaped-like-timetz-refused.md) now covers such a part too.
- **Remainder:** [the part is not decoded](string-default-or-split-part-passes-check.md).
