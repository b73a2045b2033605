# A join on a hash tag without braces missed a value with `%`

- **Found by:** an independent test (model-labelled) of views on PostgreSQL, with [related bugs](omitted-tag-braces-regressions.md).
- **How it showed:** the join `store:<store>` missed `{20%OFF}`.
- **Cause:** the tag was copied between keys that encode it differently.
- **Fix:** the value between the braces is encoded anew.
- **Test:** `TestPatternWithoutBracesDecodesItsParts`.
- **Cost:** none known.
