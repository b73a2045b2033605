# A backup of shards at different indexes met a lost floor

- **Found by:** an independent test (model-labelled).
- **How it showed:** `backup --allow-stale` saved two shards at indexes 6 and 8. After its restore, `FGET KEY AFTER 7` was `fresh` with the value from before commit 7.
- **Cause:** the gap started at the highest shard's index.
- **Fix:** it starts at `Header.LowestAsOf`.
- **Test:** `TestGapsIncludeEarlierRestoresAndLaggingShards`.
- **Cost:** a floor between the two indexes is also refused for the shard that has its commit.
