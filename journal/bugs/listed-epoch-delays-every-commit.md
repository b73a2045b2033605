# Each commit takes 3 s while a cache has the gap of an epoch but not its rows

- **Found by:** an independent test (model-labelled). 1233ed92 introduced it.
- **Promise:** a lagging cache does not delay commits.
- **Trigger:** after `declare-lost`, the cache's stream stays before the epoch, here with a stopped replica and `max_bypass_bandwidth: 0`. The session has a kept floor on a path or table that it does not write.
- **Result:** each commit takes 3.1 s, in 3 of 3 runs. The control takes 0.01 s.
- **Cause:** `ComputeEpochLimit` uses only the stream's position, so the client waits for a gap that the description already has.
- **Fix:** it uses the higher of that position and the start of the last listed epoch.
- **Tests:** `TestEpochLimitFollowsAListedEpochAheadOfTheStream` and `history/listed-epoch-delays-every-commit`.
