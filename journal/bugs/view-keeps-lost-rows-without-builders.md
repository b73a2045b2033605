# After `declare-lost` with every builder down, a cache served a view's lost rows as fresh

- **Found by:** an independent test (model-labelled), as a lead.
- **How it showed:** a sole member returned on an old disk and was declared lost, while the view's builder was down. The cache answered `item:lost` as absent, and 5 s later still answered the view's row of that item as fresh.
  With the builder running, both were absent.
- **Cause:** a cache follows each view on its own stream, and drops the view's entries only when that stream resets. Without a builder it never does, so the entries are served until the path's budget, or `max_stale`, ends.
- **Status:** open, with no fix tried. Dropping the views at every reset of the base tables would refuse them after an ordinary gap, and a cache does not know whether a reset starts an epoch.
  A fix should refuse a view whose position is below the first index of the epoch.
- **Test:** `test/knownbugs/testdata/history/view-keeps-lost-rows-without-builders`.
