# A stalled WAL sender blocked every connector during a snapshot

- **Found by:** a review of the code (model-labelled).
- **Symptom:** the connection of the snapshot delivered no data and stayed open. The connector never retried, and no table was served.
- **Cause:** the statements of a snapshot had no timeout, and the healthy control connection kept the exclusive lock.
- **Fix:** while a snapshot reads the tables, a read of the connection that waits for 2 minutes ends the session. The transfer of a large result and the time spent on its rows do not count.
- **Test:** `TestStalledSnapshotIsRetried`, `TestSilenceTimeoutBoundsOnlySingleReads`.
- **Cost:** a snapshot fails, and is retried, if the server needs 2 minutes for a chunk of pages without sending anything.
- **Open:** the creation of the slot has no timeout, because a healthy server is silent while it waits for transactions and then decodes their WAL. The script shows that case.
  The reads of a table's reload have none either, by the code; that was not run.
