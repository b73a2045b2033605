# `collate: ja` ignores the kana before a long vowel mark

- **Found by:** an independent test (model-labelled).
- **Promise:** docs/build/views.md: only later characters and a few rare letters differ from ICU, and `postgres check` refuses a language that is known to differ.
- **Trigger:** `collate: ja` and text with `ー`, which most katakana product names have. No fault is needed.
- **Result:** `ラーメン` sorts as `アメン`, before `いちご`. `top`, `order_by` and comparisons share that order: `row.name >= 'た'` selects 1 of 7 rows, and SQL 5.
- **Repeats:** 2 of 2, and on 681ca51c. Names without the mark pass.
- **Cause:** inferred from the order: the `ja` table of `x/text` turns ICU's prefix rules, such as `ラ|ー`, into contractions that have only the mark's weight.
  `findCollationRules` neither corrects nor refuses `ja`.
- **Related:** of 35 locales, with about 400 random words each, `ar` also differs on common letters (`أ` and `إ`, `ى` and `ي`, `ة` and `ت`): 3 adjacent pairs among 45 grocery words.
  `he` differs on `׳`, and `da` and `nb` on `aå`.
- **Fix:** `postgres check` and `config apply` refuse `ja` and `ar` for a column, as they do `mk`, and name the repairs. A stored view keeps its order, since a corrected one would be another view.
- **Open:** the rare letters of `he`, `da` and `nb` belong to the known issue on ICU.
- **Test:** `TestCheckRefusesOrderThatDiffersFromSQL`.
