# A page with a long prefix omitted a row whose key exceeds 4 KiB

- **Found by:** a model tester.
- **How it showed:** under a directory of 500 bytes, a fresh page had one of two rows, while the page of the partition was refused.
- **Cause:** such a row is stored as a failure under a stand-in key, in which every long column is cut. The stand-in lacked the prefix.
- **Fix:** after a page whose prefix has a column that a stand-in would cut, the cache reads the prefix of those stand-ins, and takes its refusal. A watch subscribes to both prefixes.
  A prefix whose hash tag would be cut is invalid, because the stand-in is in an unknown slot.
- **Rejected:** cutting only the excess, which changes stored keys, needs a reload, and still cuts the longest prefixes. Rejecting every long prefix, which refuses tables without any long key.
- **Still open,** from reading the code: the second read is at the page's as-of or later, so it misses a stand-in that is deleted in between.
- **Views** had [the same bug](view-omits-row-with-long-key.md).
- **Tests:** `TestLongPrefixIsRefusedOnlyWhileItHasARowWhoseKeyIsTooLong`, `TestEachPrefixOfALongKeyFindsItsStandIn`.
- **Cost:** a second read for a prefix with a column above about 1,360 bytes divided by the number of key columns.
