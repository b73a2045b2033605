# A rolling upgrade stopped at a view whose semantics had been revised

- **Found by:** a model tester, from 1a07d86e, which is no release.
- **How it showed:** the first upgraded cache refused the view, and `cluster restart` waited for it.
- **Cause:** edee8c55 changed fingerprints at every cluster version, so the cache asked for one that no builder had.
- **Fix:** none for that commit. Each revision since 681ca51c is behind `Typing.HasCanonicalText`, which `cluster finalize` sets. The case is restated for 681ca51c.
- **Tests:** `TestViewsKeepTheFingerprintsOf681ca51c`, whose values come from that commit, and `TestRevisedViewsAreServedThroughUpgradeAndRollback`, which needs `-previous`.
- **Cost:** none.
