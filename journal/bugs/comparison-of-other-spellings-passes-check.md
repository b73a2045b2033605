# Comparisons of dates, timestamps and `char(n)` in different spellings passed `postgres check`

- **Found by:** an independent test (model-labelled), area postgres.
- **How it showed:** `row.start < '2027-01-09 18:00:00'` dropped every row of that day, because the field has a `T`. A `timestamp` never equalled a `timestamptz` or a `date`, nor a `char(3)` the constant `'DE'`. The rows were fresh and absent.
- **Cause:** The check only asked whether both sides can have one form. A constant had every form of a timestamp, and `date` and `char(n)` every form of a string.
- **Fix:** Each column is checked against each column and constant of the other side, with the operator. That also covers `time`, `inet`, `uuid`, `interval`, `citext`, nondeterministic collations, and numbers and booleans in keys.
  A comparison in which the order of strings is that of SQL still passes, such as `row.start >= '2027-01-09'`.
- **Test:** `TestComparisonOfDifferentSpellingsIsRefused`.
- **Cost:** Such a view is refused, also if no present row shows the difference, as for `row.start > '2027-01-09'` without a row at midnight.
