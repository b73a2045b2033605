# The `collate` that `postgres check` proposed gave another order than SQL (partly open)

- **Found by:** a model tester for glibc. The differences from ICU were a known issue.
- **How it showed:** under glibc's `en_US.UTF-8`, SQL's first two were `Peach` and `Peanuts`, and the view's `Pea soup` and `Peach`. No check warned.
- **Cause:** a language stood for every collation with that locale, whatever its provider. CLDR 23 also differs from ICU in the phone book and in Serbian, Macedonian and Bosnian Cyrillic.
- **Fix:** the compiler lists each column that a view orders by a language, and the inspection reports an error for the C library, for ICU rules and for those languages.
  `postgres check` and `config apply` refuse it and name three repairs. `string()` is the one that keeps the language. The view's fingerprint and its migration are unchanged, so a cluster that has it starts, upgrades and serves it.
- **Still open:** single characters under `en`, against an ICU with Unicode 17. Inversions of adjacent characters:

  | code points | inversions | examples |
  | --- | --- | --- |
  | U+0020 to U+024F, Latin | 0 | |
  | U+0370 to U+04FF, Greek and Cyrillic | 6 | `Ѓ`, `Ќ`, `Ӗ` |
  | U+2010 to U+20BF, punctuation and currencies | 3 | `₿` |
  | U+1F300 to U+1F9FF, emoji | 19 | `🌯` |

  Most are later than the tables of `x/text`. Equality needs the server's own ICU on every builder, or sort keys from the server. Failing each row with such a character would refuse a whole group for one emoji.
- **Tests:** `TestCheckRefusesOrderThatDiffersFromSQL`, and the expected failure `postgres/collation-differs-from-icu` for the rest.
- **Cost:** a new or edited view that orders such a column needs one of the repairs.

## Review

Model-labelled, by a model that did not write the text above. The remainder has neither an attempt nor two equal executions. Sort keys from the server, or its ICU on every builder, are fixes that are left to try.

## Later emoji and currency signs

`x/text` orders a character without a weight after all letters, and ICU orders an emoji before them. The sample had 100 lists of the first 10 of 100 names, and 1% of the names had a later emoji. PostgreSQL 18 gave the expected lists.

| design | emoji ends the name | emoji starts the name |
| --- | --- | --- |
| Before | 100 right | 37 right, 63 wrong |
| Fail a row with a character from after Unicode 6.2 (reverted) | 37 right, 63 refused | 37 right, 63 refused |
| Put an older symbol before the emoji in its sort key (kept) | 100 right | 100 right |

Failing rows also misses the old letters that differ: 10 of 390 in Greek and Cyrillic.

The choice of the older symbol decides the order among symbols. Of 1,997,377 pairs of one of the 1,062 later symbols with an emoji, a currency sign or a Latin character, 1,032,488 were inverted before.
The nearest lower symbol left 387,561, and U+1F5FF for the supplemental pictographs leaves 100,358. None of those was right before. One symbol for all emoji put `🌯` after `🍎`.

- **Upgrade:** it starts at cluster version 5. `cluster finalize` rebuilds each view that orders text by a language, beside the served one.
- **Test:** `TestNewSymbolsHaveOrderOfICUOnceFinalized`, for seven languages.
- **Cost:** one more pass over each collated text, which was not timed. Against every graphic character below U+20000, inverted pairs fell from 75.7 M to 1.5 M of 83.2 M.
  Of those, 1.2 M were right before. Each pairs a later symbol with another later character, such as a new arrow, that still has no weight.
- **Still open:** those characters, some pairs of symbols, and rare letters such as `Ѓ`, which the script now shows. SQL has no function that returns ICU's sort key.
