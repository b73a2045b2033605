# A search in `citext` for an integer was refused

- **Found by:** an independent test (model-labelled) of views on PostgreSQL.
- **How it showed:** `postgres check` refused `row.code startsWith store` for an integer `store`.
- **Cause:** 6419239 took any column in the pattern as text with a letter case.
- **Fix:** integer columns pass. Other types can have letters, as in `NaN`, and still need `lower()`.
- **Test:** `TestComparisonOfDifferentSpellingsIsRefused`.
- **Cost:** none.
