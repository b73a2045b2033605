# A watch of an outdated table was refused, while its keys aged and degraded

- **Found by:** a model-labelled [comparison of the manual's pages](../contradictions-in-the-manual.md).
- **How it showed:** after `ALTER TABLE RENAME` of a mapped column, a read of a key was degraded, and a watch of it got `table price is unavailable`.
- **Cause:** a load read its rows at the stream's position, which is past the last index at which the table was valid.
- **Fix:** while a table is outdated, a load reads at the watch's own floor. The state is the intersection of the answers' validity intervals, with the age of the answer that ends first. No change is passed on until the table's next status.
- **Rejected on paper:** rewinding the feeds' observation to the last valid index. It would repeat the read path's rules for that index's age, and the status on this cache can differ from that of another shard's feed.
- **Test:** `TestWatchOfOutdatedTableAgesAsItsKeysDo`.
- **Cost:** a watch loads its rows once more when a table becomes outdated. One whose row in another table has changed since is refused, because no common as-of remains.
