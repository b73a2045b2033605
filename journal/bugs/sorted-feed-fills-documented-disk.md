# A repeated feed in key order kept up to seven copies of its rows

- **Found by:** an independent test (model-labelled).
- **How it showed:** each feed left one more copy on every member and replica. A replica on a disk of the documented size was full in the fifth feed, and never opened its store again.
- **Cause:** a feed in key order adds many files to level 0 but one sublevel, and only sublevels started a compaction. The level below could hold another 16 memtables. A closed store freed nothing.
- **Fix:** level 0 is also compacted at 20 files, and the base level at 4 memtables. Bulk writes slow down as level 0 approaches the free space.
  A store that fails for a full disk deletes the log files that its tables cover, so that it can open and compact ([disk-space.md](../disk-space.md)).
- **Test:** `TestRepeatedSortedFeedBoundsObsoleteRows` and `TestFullDiskReleasesFlushedLog`. The original case went from up to 6.9 times the rows to 2.0 and 2.2, with 114 MiB of rows and memtables of 8 MiB.
- **Cost:** more compactions. After a full disk, a subscriber that is behind the tables needs another upstream or a snapshot.
