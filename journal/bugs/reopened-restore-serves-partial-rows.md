# Caches briefly served a restore that was rolled back

- **Found by:** an independent test (model-labelled), as the remainder of [a rollback into a restore](rolled-back-restore-blocks-writes.md).
- **How it showed:** after `declare-lost`, the rows that the source had lost read as fresh and absent for 20 to 580 ms, and were refused from then on.
- **Cause:** only the settings hid an unfinished restore, and the new epoch's rows and watermarks reached the caches first.
- **Fix:** the data carries the fence. The status row `_table:*` exists from the transaction that begins a restore to the one that completes it, and reaches every replica and builder.
  In a restored cluster they and the source read it at the index of each batch, and refuse while it exists. A cache has no entry from a new epoch that it has not read from them.
- **Rejected on paper:** a cache that awaits its settings at a new epoch. It cannot tell an epoch from another reset, an escalated read precedes the reset, and the leader compares its settings before it reopens the restore.
  To withhold the watermarks until `restore` runs again would keep `cluster up` from becoming ready.
- **Cost:** one more key in each batch that an upstream of a restored cluster reads. A replica that lags inside the restore refuses its fills. A disk snapshot from a restore of an earlier release lacks the row.
- **Test:** `TestUpstreamsRefuseTheRowsOfAnUnfinishedRestore` in `cmd/freshpath`, and `TestRowsOfAnUnfinishedRestoreAreRefused`.
