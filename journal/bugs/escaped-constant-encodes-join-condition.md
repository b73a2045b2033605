# An escape in one branch of a joined placeholder changed its condition

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it showed:** `<lower(code) in ['a:b', 'a0'] ? start : '18%3A00%3A00'>` joined the default's row for `a:b`. The fresh sum was 400 instead of 500, in 3 of 3 runs.
- **Cause:** for an encoded constant, [an earlier fix](percent-constant-beside-field-encoded-twice.md) left all variables encoded, also those of conditions.
- **Fix:** conditions are decoded as they are beside an unencoded constant.
- **Unchanged:** conditions that slice a key part or compare it with a constant with `%` keep the encoded text, as `start[0:7] == '18%3A30'` requires. The finder's `start[3:5] == '30'` is therefore still false, as the manual describes.
- **Test:** `TestEscapeInJoinedResultDoesNotChangeCondition`.
