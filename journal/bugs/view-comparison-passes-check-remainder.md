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

## Fixed later

| how it showed | cause | fix |
| --- | --- | --- |
| `code > 'a0'` was false for the key part `a:b`. Ranks, `min`, `max` and searches such as `contains '3A'` were twins. | `a%3Ab` was compared. | These operations decode operands that all have one encoding. Their results keep their escapes. |
| `code matches '^a:'` was false. | The same. | The pattern gets the value, unless it has an escape. With another `%`, the row fails if the two results differ. |
| `18:00:00+05` was not before `15:00:00+00`. | The text of a `timetz` is compared. | The row fails if the two orders differ. |
| `indexOf` on `citext` missed another case. | It was no recorded comparison. | The check covers `indexOf`, `lastIndexOf` and `split`, for escapes too. |
| `day == '2027-03-01'` passed with `receipt:<tag>:<day>:<id>` over `receipt:{<region>:<store>}:<day>:<id>`, where `day` is `7}`. | The check did not know the literal text within a placeholder. | It refuses a compared value that lacks this text. |
| `day == '2027-3-1'` passed with `parcel:<weight>:<day>:<id>` over `parcel:<weight>-kg:<day>:<id>`. | The colon can be meant to split `weight`, so the later parts had no column. | The check gives them their columns if the type of `weight` has no colon. Evaluation is unchanged. |

- **Tests:** `TestOrderAndSearchEqualThoseOfSQL`, `TestOmittedKeyTextAndSearchFunctionsAreChecked`.
- **Cost:** such views or rows are refused. So is a row whose `text` column has the form of a `timetz` and the other order, unless the view applies `string()`.

## Open

`test/knownbugs/testdata/postgres/view-comparison-passes-check-remainder/regression` showed all three in 3 of 3 runs, and its control none. No fix of these was attempted.

| case | cause | why it is open |
| --- | --- | --- |
| `max(day)` is `7}` with the pattern of `receipt` above. | Only a tag of one column runs to its brace. | The pattern can be meant to split the tag, and only a comparison shows that it is not. |
| `code == row.code` is false for `a:b` after an omitted `-kg`. | The part is not decoded. | An evaluator does not know the types that decide the alignment. A refusal would also hit text without escapes. |
| The aggregate `max` of a `timetz` | Its text is ranked, whatever its offset. | A rank is computed from one row, without its type. A refusal by the check would also hit columns with one offset, whose order is right. |
