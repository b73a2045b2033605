# A recurring feed restarted a reload without end

- **Found by:** a model tester, at 681ca51c.
- **Symptom:** a feed below `max_transaction_size` restarted a reload 110 times in 60 s.
- **Cause:** a staged row also holds its previous value, so the feed exceeded the limit during the load. Such a transaction began a full load again.
- **Fix:** during a load, only the 192 MiB of a frame limit a transaction; see [the bounds of a load](../postgres-load-bounds.md). All connectors must decide alike, so the record's `UsesBindingsRules` selects that, from cluster version 5 on.
- **Test:** `TestTransactionDuringLoadDoesNotRestartIt`.
- **Cost:** a transaction of up to 192 MiB during a load delays later commits while it is applied. A larger one still restarts the load.
