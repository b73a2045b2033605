# `topology drain` gave up the only running cache while a view lagged

- **Found by:** an independent test (model-labelled), area operator's tools.
- **How it showed:** with one of two caches and the builder down, the other cache was drained without `--force`, and every slot went to the dead one.
- **Cause:** a node whose age was over 3 s counted as out of service, so its removal needed no alternative. That held for every role during a lag.
- **Fix:** a ready node that lags needs an alternative that is about as old.
- **Test:** `TestCheckReadinessKeepsAnAlternativeOfALaggingNode` in `internal/control/fleet`, and `TestCachesAreOperatedWithoutABuilder` in `cmd/freshpath`.
- **Cost:** None.
