# A recurring feed restarted a reload without end

- **Found by:** a model tester, at 681ca51c.
- **Symptom:** a feed below `max_transaction_size` restarted a reload 110 times in 60 s.
- **Cause:** a staged row also holds its previous value, so the feed exceeded the limit during the load. Such a transaction began a full load again.
- **Fix:** only a transaction's new values count against `max_transaction_size`, and their sum with what the load adds against the 192 MiB of a frame; see [the bounds of a load](../postgres-load-bounds.md). All connectors must decide alike, so the record's `UsesBindingsRules` selects that, from cluster version 5 on.
- **Test:** `TestOnlyNewValuesCountAgainstTheLimitDuringLoad`.
- **Cost:** a commit during a load can exceed `max_transaction_size` by the values that it replaces. A feed above that limit still restarts the load.
