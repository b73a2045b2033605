# An unverified age labeled a degraded answer (open)

- **Found by:** a model's review of the known issues, which had listed it as a limit.
- **How it showed:** a cache without a saved watermark restarted below a frozen replica, after a step of the source's wall clock. It labeled an answer with 4.8 s, 8.8 s after the write and past a `max_stale` of 8 s.
- **Cause:** the argument for the limit assumed that the cache must answer. P4 permits a refusal.
- **A fix that was reverted:** 12ddcebd refused every [unverified age](../unverified-ages.md), which ended the script. It also refused healthy traffic: a cache that restarts while a PostgreSQL table is reloaded has only an unverified age for that table, so it refused the table's degrade path until the load had ended. `TestOutdatedTableAgesWithItsViews` failed in 7 of 7 runs. Misses were refused too while the replicas lagged behind a cache's start.
- **Left to try:** refuse only while the cache's own stream is unverified, or let an upstream that has kept contact with the source confirm its earlier ages.
- **Test:** `test/knownbugs/testdata/history/degraded-label-omits-freeze/run`, as an expected failure.
