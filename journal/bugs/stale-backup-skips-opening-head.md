# `backup --allow-stale` skipped a head that was still opening its store

- **Found by:** an independent test (model-labelled), area operator's tools.
- **How it showed:** the source waited on an old copy, and the command ran just after the head's start. It exited with 0, printed the older `as_of`, and had 1 of the head's 301 rows.
- **Cause:** a head or a member reports index 0 until its store is open, as does a head on a full disk, and `listSnapshotNodes` ranked it as an empty one.
- **Fix:** the status has `is_store_closed`. While no node is current, the command waits for such a node until `--timeout`, and then fails with its name.
- **Test:** `TestStaleExportWaitsForAHeadWhoseStoreIsClosed` in `cmd/freshpath`.
- **Cost:** during an outage, a head on a full disk must get space, or be stopped, before a stale backup.
