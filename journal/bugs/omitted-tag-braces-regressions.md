# Regressions and remainders of the alignment of patterns without braces

An independent test (model-labelled) of [that fix](omitted-tag-braces-skip-comparison-check.md) found these. The first four were its regressions.

1. [A join with `??` missed its row before a placeholder that spans columns](decoded-part-before-rest-placeholder-misses-join.md)
2. [A joined key decoded a part beside constants with escapes](join-placeholder-decodes-part-beside-constants.md)
3. [A join encoded text from a spanning placeholder twice](split-spanning-placeholder-encoded-twice.md)
4. [A join on the date within a timestamp key part was refused](join-on-date-of-timestamp-part-refused.md)
5. [A join on a hash tag without braces missed a value with `%`](omitted-braces-tag-join-misses-percent.md)
6. [A view split a hash tag that the view below had copied](upper-view-splits-copied-hash-tag.md)
7. [A search without the escapes of its key part passed the check](prefix-of-escaped-part-passes-check.md)
8. [A substring was refused above a view with another separator](substring-of-copied-part-refused.md)

Views on PostgreSQL and views of views get new fingerprints, as all views do in this release.
