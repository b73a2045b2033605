# A view that groups by a long column omitted a row whose key exceeds 4 KiB

- **Found by:** a model developer, by reading, as the remainder of [the bug of pages](page-omits-row-with-long-key.md).
- **How it showed:** the group of the true text was fresh without the row. A filter or an expression over the column used the cut text.
- **Cause:** such a row is stored as a failure under a stand-in key, and a view took the stand-in's columns for the row's.
- **Fix:** reading a cut key part fails, as reading a field of a failed row does. The row then fails every key that starts with the known text.
  A view with the key of its input keeps the stand-in, so the views above it do the same. A watch of a computed view's prefix also follows the stand-ins of its `from` table, and its page of inputs is refused while one exists.
  A sharded builder refuses a hash tag that a stand-in would cut, because that stand-in goes to another shard.
- **Rejected:** deriving the scope from stored contributions without a new fingerprint. A view that 681ca51c left on disk would retract a scope that it never counted.
- **Patterns** that divide a column can have their separator in the cut text, so a stand-in fails every row of such a view.
- **Tests:** `TestStandInFailsTheGroupsOfItsTrueKey`, `TestOnlyAShardedBuilderCanLackAStandIn`, `TestLongPrefixIsRefusedOnlyWhileItHasARowWhoseKeyIsTooLong`.
- **Cost:** the change of rows needs cluster version 5. On PostgreSQL, `cluster finalize` rebuilds each view that uses a text part of its input's key, beside the present one.

## Review

Model-labelled, by a model that did not write the text above. The row is lacking only before cluster version 5. Until then a builder of 681ca51c must be able to continue the view, and it would retract a scope that it never counted. `cluster finalize` is the fix.
