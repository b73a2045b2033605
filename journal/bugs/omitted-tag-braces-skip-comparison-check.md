# A pattern without the braces of a hash tag skipped the check of comparisons

- **Found by:** an independent test (model-labelled), area postgres.
- **How it showed:** over the key `sale:{store}:day:id`, a view with `from: sale:<store>:<day>:<id>` and `day != '2027-3-1'` passed `postgres check`. Its fresh count was 2, and SQL's was 1.
  The checks of joins and enums were skipped too. Such a pattern's parts were neither decoded nor encoded, so a join or `name == row.name` missed text with `%` or a separator.
- **Cause:** `Layout.AlignPattern` related no placeholder to a column unless the pattern had the mapping's literals. It also gave up on the placeholders of a `from` pattern before one that spans columns.
- **Fix:** `Layout.AlignPlaceholders` matches the pattern with the text of the mapping, and fills in the parts that `AlignPattern` leaves unknown. A placeholder that includes braces stays opaque.
  It runs to the closing brace, because a tag's value can contain the pattern's separator, which would shift the later parts. [Its regressions](omitted-tag-braces-regressions.md) have their own entry.
- **Rejected:** refusing such patterns would refuse right views, such as those from `price:<id>`. An alignment for the check alone would have left the missed joins.
- **Tests:** `TestPatternThatOmitsLiteralsIsChecked`, `TestPatternWithoutBracesDecodesItsParts`.
- **Cost:** a pattern that splits a tag's value must have the braces, as the changelog says. A placeholder that omits only text after its column, as `<weight>` in `t:<weight>:<day>` does for `t:<weight>-kg:<day>`,
  could be meant to split the value. It and the parts after it [remain plain text](view-comparison-passes-check-remainder.md).
