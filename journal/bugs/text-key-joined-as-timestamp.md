# A text key was joined as a timestamp

- **Found by:** an independent test (model-labelled), area postgres. No release has it.
- **How it showed:** `2024-01-01T00:00:00` in a `text` column joined the key `2024-01-01 00:00:00` of another.
- **Cause:** A builder has no SQL types, and these bytes are also those of two equal timestamps.
- **Fix:** A join respells a timestamp only if the field of either key column shows that it is one. The check, which has the types, refuses a join of timestamps that has no such field.
- **Test:** `TestTextIsNotJoinedAsTimestamp`, `TestColumnIsFollowedThroughExpressionsAndViews`.
- **Cost:** Such a view is refused until the key column is mapped as a field. In a95a575 its join found no row.
