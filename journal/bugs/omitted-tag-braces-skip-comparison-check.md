# A pattern without the braces of a hash tag skips the check of comparisons (open)

- **Found by:** an independent test (model-labelled), area postgres.
- **How it shows:** over the key `sale:{store}:day:id`, a view with `from: sale:<store>:<day>:<id>` and `day != '2027-3-1'` passes `postgres check`. Its fresh count is 2, and SQL's is 1. With `{<store>}` the check refuses it.
- **Cause:** `Layout.AlignPattern` relates no placeholder to a column unless the pattern starts with the mapping's first literal, here `sale:{`.
- **Why it is open:** the same alignment decides how key parts are decoded and joined, so extending it would change the rows of stored views. A second alignment for the check alone would have to pass through each view above. Neither was tried. Refusing such patterns would refuse right views, such as those from `price:<id>`.
- **Workaround:** write the braces, or compare the field `row.day`.
- **Script:** `test/knownbugs/testdata/postgres/omitted-tag-braces-skip-comparison-check/run`.
