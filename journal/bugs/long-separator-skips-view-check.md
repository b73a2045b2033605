# A whole date before a separator such as `-v` counted as a substring

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it showed:** over a view with the key `draft:<day>-v<revision>/<id>`, `from: draft:<day>-v<rest>` with `day == '2027-3-1'` passed `postgres check` and differed from SQL, in 3 of 3 runs. It was a regression since ef616db.
- **Cause (from the code):** `AlignPattern` kept the separator's first byte, which occurs in a date, although the pattern splits at the whole separator.
- **Fix:** only a separator of one byte counts as splitting a column. It has no known cost.
- **Test:** `TestPatternThatOmitsLiteralsIsChecked`.
