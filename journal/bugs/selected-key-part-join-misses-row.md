# A join on a selected key part missed booleans and numbers

- **Found by:** an independent test (model-labelled), area postgres.
- **How it showed:** A view selected the key parts `7.50` and `t`. Joins on them to the groups `7.5` and `true` gave fresh nulls. In reverse, two `text` columns matched as timestamps.
- **Cause:** A selected key part is a string, so the join tried no other spelling, while the check assumed that it did.
- **Fix:** An origin says whether it is a typed field, PostgreSQL's text or a view's. The check, which has the SQL types, refuses a string that can be spelled otherwise than the joined key. A timestamp is respelled only toward the joined key's form, and not if either row's own field shows that its column is text.
- **Test:** `TestColumnIsFollowedThroughExpressionsAndViews`, `TestTextIsNotJoinedAsTimestamp`.
- **Cost:** Such a view is refused until it selects the field.
- **Remainder:** `text-key-joined-as-timestamp.md`.
