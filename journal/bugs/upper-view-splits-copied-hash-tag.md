# A view split a hash tag that the view below had copied

- **Found by:** an independent test (model-labelled) of views on PostgreSQL, with [related bugs](omitted-tag-braces-regressions.md).
- **How it showed:** the stores `{eu:7}` and `{eu:8}` were counted together under `{eu`.
- **Cause:** the copied part did not say that it ends with a brace.
- **Fix:** it does.
- **Test:** `TestPatternWithoutBracesDecodesItsParts`.
- **Cost:** none known.
