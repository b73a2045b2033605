# Pages after a purge saturated the replica

- **Found by:** an independent test (model-labelled).
- **How it showed:** after 800,000 deletes, first pages of their prefix took a median of 1.0 to 1.3 s on an idle cluster, and some were refused.
- **Cause:** each page passed every deleted key, in the memtable or as a tombstone. Only further writes caused a flush or a compaction.
- **Fix:** scans count the keys that they skip. After 262,144, in scans that each skip over 1,024, the store flushes and compacts the range that the scan has passed. That work takes at most a fifth of the time.
- **Not chosen:** dropping deleted keys from the memtable's order, which leaves the rows that they hide in the tables.
- **Test:** `TestScansRemoveTheDeletedKeysThatTheyPass`. The original case has a median of 1 ms.
- **Cost:** the first pages after a purge are still slow, until the compaction ends. Pages over a queue with 2,000 deletes a second made a replica write 238 MiB in 30 s, against 7 MiB before, in one run each.
