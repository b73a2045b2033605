# A join on the date within a timestamp key part was refused

- **Found by:** an independent test (model-labelled) of views on PostgreSQL, with [related bugs](omitted-tag-braces-regressions.md).
- **How it showed:** with `from: delivery:<store>:<day> <time>`, `postgres check` refused the join of `day` to a `date`.
- **Cause:** it compared the types of the whole columns.
- **Fix:** a substring that is joined to another whole column is plain text.
- **Test:** `TestPatternThatOmitsLiteralsIsChecked`.
- **Cost:** the spelling of that substring is not checked.
