# `postgres check` refused a view that compared a substring of a key column

- **Found by:** an independent test (model-labelled) of [comparison-of-other-spellings-passes-check](comparison-of-other-spellings-passes-check.md), area postgres.
- **How it showed:** with `from: "sale:<year>-<month>-<day>:<id>"` over a `date`, `month == '12'` was refused, and a stored view with it was no longer served.
- **Cause:** a placeholder had the origin of the column in which it lies, so the check required the spelling of the whole column.
- **Fix:** an origin says whether it is a substring, also in the views above and for an index into a key part. The check of spellings skips those. The check of joins, and each view's fingerprint, are unchanged.
- **Test:** `TestSubstringOfKeyColumnComparesAsText`.
- **Cost:** a misspelled constant beside a substring, such as `month == '1'`, passes, as it does beside any text.
