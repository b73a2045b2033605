# A join with `??` missed its row before a placeholder that spans columns

- **Found by:** an independent test (model-labelled) of views on PostgreSQL, with [related bugs](omitted-tag-braces-regressions.md).
- **How it showed:** with `from: slot:<start>:<rest>`, the join `fee:<row.moved ?? start>:<rest>` missed a time.
- **Cause:** `start` was now decoded, and the joined part, which can span columns, is not encoded.
- **Fix:** it keeps its escapes there.
- **Test:** `TestPatternWithoutBracesDecodesItsParts`.
- **Cost:** such a placeholder must supply its own escapes, as before the alignment.
