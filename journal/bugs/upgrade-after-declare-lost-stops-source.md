# The upgrade steps left the source stopped if `declare-lost` had been used

- **Found by:** an independent test (model-labelled), area upgrade.
- **How it showed:** after the documented steps, the members waited for `a newer data directory`.
- **Cause:** the steps started the other roles before they emptied them. Their commit indexes, of the lost history, stopped the source.
- **Fix:** the changelog empties them before the first start, which is the script's control. The source's reaction is right, because it cannot know that the loss was accepted under an earlier release. `declare-lost` also ends the wait.
- **Test:** none, because only the order of the steps has changed.
- **Cost:** none.
