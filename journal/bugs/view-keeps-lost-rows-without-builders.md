# After `declare-lost` with every builder down, a cache served a view's lost rows as fresh

- **Found by:** an independent test (model-labelled), as a lead.
- **How it showed:** a sole member returned on an old disk and was declared lost, while the view's builder was down. The cache answered `item:lost` as absent, and 5 s later still answered the view's row of that item as fresh.
  With the builder running, both were absent.
- **Cause:** a cache follows each view on its own stream, and drops the view's entries only when that stream resets. Without a builder it never does, so the entries are served until the path's budget, or `max_stale`, ends.
- **Fix:** with the embedded source, every read has the start of the base tables' lineage as its floor, which is the first index of the epoch. Dropping the views at every reset of the base tables would refuse them after an ordinary gap.
- **Test:** `TestDeclaredLossHidesViewWithoutBuilders`.
- **Cost:** until a builder has reached the epoch, a read of its view waits for its deadline, and is refused, also on a degrade path. So is that of a view which is over 256 terms behind, because a lineage keeps only that many.
