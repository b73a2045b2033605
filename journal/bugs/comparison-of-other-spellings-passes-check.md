# Comparisons of different spellings pass `postgres check` (open)

- **Found by:** an independent test (model-labelled), area clients and connectors.
- **How it showed:** six filters on dates, timestamps and `char(n)` that are true in SQL left their rows fresh and absent, in 3 of 3 runs.
- **Cause:** `catalog/comparison.go` gives a string constant both timestamp forms, `timestamp` and `timestamptz` one form, and `date` and `char(n)` every string form.
- **Fix:** none yet. Left to try: compare the spellings as the check of a join does.
- **Test:** the expected failure in `test/knownbugs`.
