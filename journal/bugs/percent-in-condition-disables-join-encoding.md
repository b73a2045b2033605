# A `%` or a slice in a condition changed the encoding of a joined placeholder

- **Found by:** an independent test (model-labelled) of views on PostgreSQL.
- **How it showed:** the join `fee:<store>:<row.discount != '100%' ? row.moved : nil>:<id>` missed its row, because the time was not encoded.
- **Cause:** [5e76609](join-placeholder-decodes-part-beside-constants.md) counted such constants and slices anywhere in the expression.
- **Fix:** only those outside conditions decide how the result is encoded. Conditions get their key parts as before.
- **Test:** `TestPatternWithoutBracesDecodesItsParts`.
- **Cost:** none known.
