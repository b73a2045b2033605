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
