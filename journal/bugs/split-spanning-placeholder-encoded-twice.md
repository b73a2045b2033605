# A join encoded text from a spanning placeholder twice

- **Found by:** an independent test (model-labelled) of views on PostgreSQL, with [related bugs](omitted-tag-braces-regressions.md).
- **How it showed:** with `from: slot:<store>:<rest>`, a join on `<split(rest, ':')[0]>` missed its row.
- **Cause:** opaque text was encoded a second time.
- **Fix:** it is copied into an inferred part.
- **Test:** `TestPatternWithoutBracesDecodesItsParts`.
- **Cost:** such a placeholder must supply its own escapes, as before the alignment.
