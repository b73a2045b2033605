# A view applied the staged rows of an abandoned load at a later switch

- **Found by:** a model tester.
- **How it showed:** a fresh count was 9 instead of 10, because the view repeated the delete of a row that had been inserted again.
- **Cause:** the builder discarded held values only at a switch or at a status without a cause. A load without staging can end with neither.
- **Fix:** a plain change of a table discards its held values, whatever the status says. While a table stages, it has no such change. Unless a status without a cause follows, the next switch rebuilds the view.
- **Test:** `TestSwitchDoesNotApplyRowsOfAnAbandonedLoad`.
- **Cost:** one lookup in a small map for each change that a view over PostgreSQL receives.
