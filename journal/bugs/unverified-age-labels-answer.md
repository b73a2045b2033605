# An unverified age labeled a degraded answer

- **Found by:** a model's review of the known issues, which had listed it as a limit.
- **How it showed:** a cache without a saved watermark restarted below a frozen replica, after a step of the source's wall clock. It labeled an answer with 4.8 s, 8.8 s after the write and past a `max_stale` of 8 s.
- **Cause:** the argument for the limit assumed that the cache must answer. P4 permits a refusal.
- **Fix:** `Answer.Classify` refuses an [unverified age](../unverified-ages.md), for reads and watches, and in the Go client too. A degrade path escalates such a key, as it does one without any age. The selection of unverified stamps is deleted.
- **Test:** `TestCacheThatRestartsDuringAnOutageIsFreshOnlyWithItsSavedWatermark` in `internal/control/node`, which had expected the label.
- **Cost:** a cache that has never had a verified watermark refuses its degrade paths until a source outage ends. While the replicas lag behind the start of a cache, its misses on those paths escalate within the cap, and are otherwise refused.
