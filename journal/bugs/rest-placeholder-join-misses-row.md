# A join missed its row if a later placeholder spanned two columns

- **Found by:** an independent test (model-labelled) of views on PostgreSQL.
- **How it showed:** with `from: offer:<code>:<rest>` over `offer:code:store:sku`, the join `promotion:<code>` found no row for `20%OFF`.
- **Cause:** `Layout.AlignPattern` left `<code>` opaque, as it must in a joined key. In `from`, the first separator ends it.
- **Fix and cost:** those of [omitted braces](omitted-tag-braces-skip-comparison-check.md).
- **Test:** `TestPatternWithoutBracesDecodesItsParts`.
