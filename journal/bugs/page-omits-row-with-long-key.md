# A page with a long prefix omitted a row whose key exceeds 4 KiB

- **Found by:** a model tester.
- **How it showed:** under a directory of 500 bytes, a fresh page had one of two rows, while the page of the partition was refused.
- **Cause:** such a row is stored as a failure under a stand-in key, in which every long column is cut. The stand-in lacked the prefix.
- **Fix:** after a page whose prefix has a column that a stand-in would cut, the cache reads the prefix of those stand-ins, and takes its refusal. A watch subscribes to both prefixes.
  A prefix whose hash tag would be cut is invalid, because the stand-in is in an unknown slot.
- **Rejected:** cutting only the excess, which changes stored keys, needs a reload, and still cuts the longest prefixes. Rejecting every long prefix, which refuses tables without any long key.
- **A delete between the two reads** was found by reading the code, and confirmed by the third test below. The second read is at the page's as-of or later, so it missed that stand-in.
  The page now keeps only the indexes that it shares with the absence. If there are none, the cache's window decides: a change of a stand-in refuses the page with `row_failed`.
  Reading the page again was rejected: an upstream dates an absence by any delete in its slot, so frequent deletes would refuse healthy pages.
- **Views** had [the same bug](view-omits-row-with-long-key.md).
- **Tests:** `TestLongPrefixIsRefusedOnlyWhileItHasARowWhoseKeyIsTooLong`, `TestEachPrefixOfALongKeyFindsItsStandIn`, `TestPageIsRefusedIfItsStandInIsDeletedDuringTheRead`.
- **Cost:** a second read for a prefix with a column above about 1,360 bytes divided by the number of key columns.
  If the slot has a delete between the reads, the page waits for the stream. It is refused with `no_snapshot` if the stream lags by half of the remaining timeout, or has a gap or the end of a reload there.
