# An unverified age labeled a degraded answer (narrowed)

- **Found by:** a model's review of the known issues, which had listed it as a limit.
- **How it showed:** a cache without a saved watermark restarted below a frozen replica, after a step of the source's wall clock. It labeled an answer with 4.8 s, 8.8 s after the write and past a `max_stale` of 8 s.
- **Cause:** the argument for the limit assumed that the cache must answer. P4 permits a refusal.
- **A fix that was reverted:** 12ddcebd refused every [unverified age](../unverified-ages.md). A cache that restarts while a PostgreSQL table is reloaded has only such an age for that table, so `TestOutdatedTableAgesWithItsViews` failed in 7 of 7 runs. Misses were refused too while the replicas lagged behind a cache's start.
- **Fix:** an unverified watermark of the stream gives no answer, to a read or a watch. The unverified age of a fill counts only while the stream's youngest watermark is verified.
- **Test:** `TestCacheThatRestartsDuringAnOutageIsFreshOnlyWithItsSavedWatermark`, which had expected the label, and the script `history/degraded-label-omits-freeze`.
- **Cost:** a cache that has never had a verified watermark escalates or refuses its degrade paths until a source outage ends.
- **Later:** [a frozen replica](frozen-replica-labels-miss.md) could still label a miss, which remains for outdated tables, and on PostgreSQL before cluster version 5.
