# Slow views stall a view of another table

- **Found by:** a model tester, by reading `stream.SharedBuffer`.
- **Promise:** "A slow view ages only itself" (docs/build/views.md).
- **Trigger:** seven or more views apply a transaction of 15 MB slowly, while a view of another table receives a transaction above 1 MiB.
- **How it shows:** that view is refused with `budget_exceeded` until a slow view finishes. Its age reached 12 s and 18 s in 2 of 2 runs, and stayed below 0.2 s in b923b30d
  and with transactions of 0.5 MB. Its own budget of 3 s bounds nothing, because the wait depends on views with a budget of 10 minutes.
- **Cause:** fa11aa1c. A segment counts in `segmentBytes` until its sink has applied it, and `checkAdmission` lets no stream complete a segment while those sum to 96 MiB.
- **Fix:** only views with the same path and the same input tables share a buffer.
- **Cost:** the bound is 128 MiB for each such group, not for the builder.
- **Test:** `TestOnlyViewsOfOnePathAndInputShareABuffer`.
