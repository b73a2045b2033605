# Operations on caches failed while one view was dropped or had no builder

- **Found by:** an independent test (model-labelled), area operator's tools.
- **How it showed:** a replacement cache stayed `joining`, and `cluster restart` of a cache timed out. Conversely, a builder that had dropped its only view counted as current, so it could replace the one that served it.
- **Cause:** a cache's age is that of its oldest stream, views included, and each operation compared it with 3 s. A builder's age omits its dropped views.
- **Fix:** these operations compare a node with the others. They omit a view that neither the builders nor the other caches of those slots have current, and do not accept a builder that lacks a view of another.
- **Test:** `TestCachesAreOperatedWithoutABuilder` in `cmd/freshpath`, and `TestCacheIsUnreadyOnlyForAViewThatOthersHave` and `TestBuilderWithADroppedViewIsNoAlternative` in `internal/control/fleet`.
- **Cost:** while such a view exists, each check also fetches the statuses of those nodes.
