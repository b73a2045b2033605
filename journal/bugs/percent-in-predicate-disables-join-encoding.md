# A `%` in a predicate disabled the encoding of a joined placeholder

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it showed:** the join `fee:<store>:<find(row.slots, #.discount != '100%').start>:<id>` was fresh and null in 3 of 3 runs.
- **Cause:** any constant with `%` outside [a condition](percent-in-condition-disables-join-encoding.md) marked the result as encoded text, so `18:00:00` was not encoded.
- **Fix:** the compiler records the variables and constants whose text can reach each node. A `%` or a slice counts only in an operation on an encoded key part, and an opaque part only if it reaches the result.
  Constants follow [one rule](percent-constant-beside-field-encoded-twice.md).
- **Test:** `TestJoinedPlaceholdersFindTheRowsOfSQL`.
- **Cost:** none known.
