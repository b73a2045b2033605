# The check refuses a selected substring of a key column (open)

- **Found by:** a review (model-labelled) of [the fix for key parts](long-separator-within-column-refused.md).
- **How it shows:** one view selects `year` of `draft:<year>-0<rest>`, and the check refuses `row.year == '2027'` in the view above. `string()` avoids it.
- **Cause:** the check knows the literal after a key part only in the view whose `from` has it.
- **Why it is open:** a fix must propagate each separator through `Origin`, whose equality joins and alignments use. None was attempted.
- **Test:** `test/knownbugs/testdata/postgres/selected-substring-refused/regression`, an expected failure.
