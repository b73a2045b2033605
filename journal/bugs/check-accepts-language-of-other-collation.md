# `postgres check` accepted `collate: en` over a Swedish column

- **Found by:** a model tester.
- **How it showed:** a view ordered a column with `sv-x-icu` as English, and the check passed, although the manual says that it refuses an order that is known to differ from SQL.
- **Cause:** the check asked only whether the collation was one of ICU's, and not which.
- **Fix:** it sorts about 9,000 letters, digraphs and numbers by the language and by the column's locale, once for each pair, and refuses a difference. Comparing the tags would refuse `de` or `en` over the root collation, whose orders are equal.
- **Test:** `TestCheckRefusesOrderThatDiffersFromSQL`.
- **Cost:** a file that orders one column in several languages needs `string(x)`. A stored view keeps serving.
- **Limits:** two locales that differ only outside the sample pass.
