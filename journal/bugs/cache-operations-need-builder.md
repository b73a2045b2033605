# Operations on caches failed while a view's only builder was down

- **Found by:** an independent test (model-labelled), area operator's tools, as a lead from the code.
- **How it showed:** a replacement cache stayed `joining`, and `cluster restart` of a cache timed out. `topology drain` accepted the last running cache without `--force`, as it did for any lagging node whose alternatives were down.
- **Cause:** a cache's age is that of its oldest stream, views included, and each operation compared it with 3 s. A node above that counted as out of service, so its removal needed no alternative.
- **Fix:** these operations omit a view that neither the builders nor the other caches of those slots have current. A ready node that lags needs an alternative that is about as old.
- **Test:** `TestCachesAreOperatedWithoutABuilder` in `cmd/freshpath`, and `TestCacheIsUnreadyOnlyForAViewThatOthersHave` and `TestCheckReadinessKeepsAnAlternativeOfALaggingNode` in `internal/control/fleet`.
- **Cost:** while a cache's view lags, each such check also fetches the statuses of those nodes.
