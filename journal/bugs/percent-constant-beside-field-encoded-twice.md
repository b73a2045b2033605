# A joined placeholder encoded a constant with escapes twice

- **Found by:** an independent test (model-labelled) of views on PostgreSQL.
- **How it showed:** the join `fee:<store>:<row.moved ?? (start[0:2] + '%3A00%3A00')>:<id>` was fresh and null for a row without `moved`. It was a regression of [the alignment](omitted-tag-braces-skip-comparison-check.md).
- **Cause:** a field is plain text, so the key part was decoded and the whole result encoded, which made `%253A`. Two earlier rules took a `%` as a sign that the whole result was encoded, which cannot be right beside a field.
- **Fix:** an escape in a constant stands for its character, and any other `%` for itself. That was its meaning in a95a575, and it is its meaning in the pattern's literals. Constants that reach the result or meet a decoded key part are decoded.
  A placeholder that works on encoded text has its result decoded instead. The join then encodes either result.
- **Rejected:** a refusal of such constants would stop views that were right in a95a575.
- **Twins:** `<row.moved ?? '18%3A00%3A00'>`, `<code + '%'>`, `<start[0:2] + ':00:00'>`, `<code == 'a%3Ab' ? start : nil>` and `<row.flag ? nil : store>` missed rows with some patterns, and are fixed.
- **Tests:** `TestJoinedPlaceholdersFindTheRowsOfSQL` compares each placeholder with SQL, with and without braces in either pattern. `TestPatternWithoutBracesDecodesItsParts` has the hash tag.
- **Cost:** the plain text `%3A` is written `'%253A'`, as in a95a575. The semantics version of views is 5, so builders backfill once.
