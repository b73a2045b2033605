# An expression of a field and a key part split a group, or missed a joined row

- **Found by:** an independent test (model-labelled), area views, as the remainder of `join-misses-group-with-default.md`.
- **How it showed:** On PostgreSQL, `<row.promotion ?? row.category>` gave the groups `a:b` and `a%3Ab` for one value, and a join from it to a base table was null.
- **Cause:** The expression took the key part with its escapes and the field without, and a join then guessed which it had.
- **Fix:** The compiler groups the variables that are alternatives or are compared. A group with several encodings is decoded, and so is each variable of a join's placeholder. Nothing is guessed any more: text that a view has concatenated from both kinds refuses the row if it has an escape. Decoding in every expression was rejected, because it would change `store == "a%7Db"` and keys that a view builds from their parts.
- **Test:** `TestValueFromFieldOrKeyPartHasOneGroup`, `TestKeyPartIsDecodedOnlyWhereItMeetsAField`, `TestJoinIsRefusedIfEscapesOfComputedTextAreUnknown`.
- **Cost:** Such a group's key loses its escapes. Builders backfill once.
