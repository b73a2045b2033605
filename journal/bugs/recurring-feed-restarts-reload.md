# A recurring feed restarted a reload without end

- **Found by:** a model tester, at 681ca51c.
- **Symptom:** a feed below `max_transaction_size` restarted a reload 110 times in 60 s.
- **Cause:** a staged row also holds its previous value, so the feed exceeded the limit during the load. Such a transaction began a full load again.
- **Fix:** a transaction's new values and those that it replaces may each have `max_transaction_size`, beside the entries of the leaf index; see [the bounds of a load](../postgres-load-bounds.md). All connectors must decide alike, so the record's `UsesBindingsRules` selects that, from cluster version 5 on.
- **Test:** `TestOnlyNewValuesCountAgainstTheLimitDuringLoad`.
- **Cost:** a commit during a load can have about twice `max_transaction_size`. A feed above that limit, or one that deletes more than that, still restarts the load.
