# A separator other than a colon disabled the checks of the view above

- **Found by:** an independent test (model-labelled) of views on PostgreSQL.
- **How it showed:** with `from: copy:<rate>/<rest>`, a join of an `int` to a `numeric(4,2)` passed `postgres check` and missed its row.
- **Cause:** [5e76609](substring-of-copied-part-refused.md) made such a part a substring, even if its type cannot hold the separator.
- **Fix:** the alignment records the separator. The check takes the part as a substring only for a hyphen in a date, a timestamp or a UUID, a space in a timestamp, and a period in a `numeric` with a scale.
- **Test:** `TestPatternThatOmitsLiteralsIsChecked`.
- **Cost:** any other split value, such as an `inet` before a period, is checked as a whole one, and can need `string()`.
