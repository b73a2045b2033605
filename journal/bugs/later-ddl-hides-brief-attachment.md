# A lock on the parent hides a brief attachment

- **Found by:** an independent test (model-labelled).
- **Trigger:** a filled table is attached and detached between two heartbeats less than 1 s apart. At the second, any transaction holds
  SHARE UPDATE EXCLUSIVE on the parent. That needs no further DDL: the script runs `ANALYZE`.
- **Cause:** `findBriefAttachments` attributes the new invisible entry to the lock's holder and defers it, while the heartbeat confirms the table.
- **Fix:** only as many entries are deferred as the holder has created partitions. Those are its locked, invisible tables with an entry in `pg_inherits`. If it has locked another possible parent, none is deferred. Once the same transaction has held the lock at two counts, every increase is its own, since the lock excludes other attachments. The limit of 1 s is gone.
- **Cost:** an `ATTACH` in progress, or a transaction that creates partitions of several tables, can outdate its table for a heartbeat.
- **Test:** `TestBrieflyAttachedTableOutdatesItsParent`, with five kinds of holder, and `TestCreationOfPartitionInProgressOutdatesNothing`.
