# While a new view was built, a removal or a drain could take the last builder

- **Found by:** a model tester, also as `view-backfill-voids-disruption-budget`.
- **How it showed:** `topology remove` accepted the only running builder, and Kubernetes evicted both builders at once. The present view was then refused.
- **Cause:** a builder is ready only while every view has an age, and all builders start a new view together. Both checks took "not ready" for "serves nothing".
- **Fix:** a change of the topology needs an alternative that serves each view that the unready builder serves. The builders' disruption budget has `IfHealthyBudget`.
- **Rejected:** a builder that stays ready during a backfill. `cluster restart` and a rollout would then pass on to the next copy, and discard its build too.
- **Tests:** `TestBackfillingBuilderNeedsAnAlternativeForItsServedViews`, `TestBudgetProtectsUnreadyBuilders`.
- **Cost:** a drain waits for the build of a new view.
