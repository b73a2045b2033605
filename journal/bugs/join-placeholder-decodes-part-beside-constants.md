# A joined key decoded a part beside constants with escapes

- **Found by:** an independent test (model-labelled) of views on PostgreSQL, with [related bugs](omitted-tag-braces-regressions.md).
- **How it showed:** a join on `<split(start, '%3A')[0] + '%3A00'>` missed its row.
- **Cause:** the part was decoded, and the result encoded with its constants.
- **Fix:** a placeholder with `%` in a constant, or with a slice, works on the encoded text of an inferred part.
- **Test:** `TestPatternWithoutBracesDecodesItsParts`.
- **Cost:** such a placeholder must supply its own escapes, as before the alignment.
