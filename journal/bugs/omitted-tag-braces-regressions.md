# Regressions and remainders of the alignment of patterns without braces

An independent test (model-labelled) of [that fix](omitted-tag-braces-skip-comparison-check.md) found these. The first four were its regressions.

| how it showed | cause | fix |
| --- | --- | --- |
| The join `fee:<row.moved ?? start>:<rest>` missed a time. | `start` was now decoded, and the joined part, which can span columns, is not encoded. | It keeps its escapes there. |
| A join on `<split(start, '%3A')[0] + '%3A00'>` missed its row. | The part was decoded, and the result encoded with its constants. | A placeholder with `%` in a constant, or with a slice, works on the encoded text of an inferred part. |
| A join on `<split(rest, ':')[0]>` missed its row. | Opaque text was encoded a second time. | It is copied into an inferred part. |
| `postgres check` refused the join of a timestamp's date to a `date`. | It compared the types of the whole columns. | A substring that is joined to another whole column is plain text. |
| The join `store:<store>` missed `{20%OFF}`. | The tag was copied between keys that encode it differently. | The value between the braces is encoded anew. |
| A view split the tag `{eu:7}` that the view below had copied. | The part did not say that it ends with a brace. | It does. |
| `start startsWith '18:30'` passed the check and found nothing. | Only comparisons needed the escapes. | Searches need them too. |
| The check refused `year == '2027'` above the key `<day>-<store>-<id>`. | The hyphen was taken as the end of the date. | Before a placeholder that spans parts, such a part is a substring. |

- **Tests:** `TestPatternWithoutBracesDecodesItsParts`, `TestPatternThatOmitsLiteralsIsChecked`, `TestComparisonOfEscapedPartsAndOtherTypesIsChecked`.
- **Cost:** such a placeholder must supply its own escapes, as before the alignment. Views on PostgreSQL and views of views get new fingerprints, as all views do in this release.
