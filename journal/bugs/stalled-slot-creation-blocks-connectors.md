# A stalled WAL sender blocked every connector during a snapshot

- **Found by:** a review of the code (model-labelled).
- **Symptom:** the connection of the snapshot delivered no data and stayed open. The connector never retried, and no table was served.
- **Cause:** the statements of a snapshot, of a slot's creation and of a reload had no timeout, and the connector kept its advisory lock.
- **Fix:** while a snapshot or a reload reads tables, a read of the connection that waits for 2 minutes fails it. The transfer of a large result and the time spent on its rows do not count. The next reload ignores the lock of the stalled one.
  A healthy sender is silent while it creates a slot, so the control connection observes it. After 20 s without a wait for a lock or a change of its wait event, the session ends. That timeout doubles each time.
- **Test:** `TestStalledSnapshotIsRetried`, `TestSilenceTimeoutBoundsOnlySingleReads`, `slot_test.go`.
- **Cost:** a load is retried if the server needs 2 minutes for a chunk of pages without sending anything. A stopped sender keeps its slot, so only another connector can take over.
