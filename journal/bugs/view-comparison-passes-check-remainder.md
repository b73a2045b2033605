# More views passed `postgres check` and differed from SQL

An independent test (model-labelled) of views read three cases from the code: money, the two-column tag and the order of escapes. The others were remainders of
[earlier](other-types-pass-comparison-check.md) [fixes](omitted-tag-braces-skip-comparison-check.md), or their twins. On the unchanged programs, each filter gave another fresh count than SQL.

## Fixed

| how it showed | cause | fix |
| --- | --- | --- |
| An enum was ordered through `map` over `map`. `top.by: first(map(row.tiers, #))` passed too. | The check followed one call in a comparison, and none in a rank. | It follows up to 100 calls for each value. The limit is there because each call can double the work. |
| `row.email matches 'example'` missed `Example` in a `citext`. | `matches` was no recorded comparison. | The check refuses a pattern that takes only one case of a letter. In a class it tests only ASCII letters. |
| `'$0'` and `'$1000.00'` equaled no `money`. | Any constant with a currency symbol passed. | If the connection formats money as `C` does, an amount in dollars needs that spelling. Other locales are not checked. |

- **Tests:** `TestComparisonOfEscapedPartsAndOtherTypesIsChecked`, `TestComparisonOfDifferentSpellingsIsRefused`.
- **Cost:** such views are refused. Evaluation and fingerprints are unchanged.

## Open

No fix was attempted. `test/knownbugs/testdata/postgres/view-comparison-passes-check-remainder/run` showed all six in 3 of 3 runs, and its control none.

| case | cause | why it is open |
| --- | --- | --- |
| `receipt:<tag>:<day>:<id>` over `receipt:{<region>:<store>}:<day>:<id>` | Only a tag of one column runs to its brace, so `day` is `7}`. | The pattern can be meant to split the tag. A fix changes which rows existing views have. |
| `parcel:<weight>:<day>:<id>` over `parcel:<weight>-kg:<day>:<id>` | The parts from `weight` on have no column, so `day == '2027-3-1'` passes. | The colon can be meant to split the value. The alignment also decides how parts are decoded. |
| `code > 'a0'` for the key part `a:b` | `a%3Ab` is compared. | A refusal would also hit text without escapes, and times, whose escapes keep their order. Decoding changes the views that have escapes in their constants. |
| `code matches '^a:'` | The same. | A colon in a pattern can be right, as in `[^:]`. |
| The order of a `timetz` | Its text is compared, whatever its offset. | A refusal would also hit columns with one offset, whose order is right. |
| `indexOf` on `citext` | Only operators, `hasPrefix` and `hasSuffix` are recorded as comparisons. | Each function needs its own rule, because `citext` overloads only some of SQL's. |
