# A search without the escapes of its key part passed the check

- **Found by:** an independent test (model-labelled) of views on PostgreSQL, with [related bugs](omitted-tag-braces-regressions.md).
- **How it showed:** `start startsWith '18:30'` passed `postgres check` and found nothing.
- **Cause:** only comparisons needed the escapes.
- **Fix:** searches need them too.
- **Test:** `TestComparisonOfEscapedPartsAndOtherTypesIsChecked`.
- **Cost:** such views are refused.
