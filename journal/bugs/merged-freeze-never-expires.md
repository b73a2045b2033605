# An old freeze of a cache's clock was added to recent ages

- **Found by:** an independent test (model-labelled), with a cache whose clock ran at half speed.
- **How it showed:** in Python's monitor, with scripted clocks, eight freezes of 50 ms an hour after one of 60 s raised an age of 1 s to 61.7 s. No label was too young.
- **Cause:** each client keeps eight freezes and merged the oldest two, so the sum of all earlier ones moved forward without end.
- **Fix:** it merges the pair for which the earlier loss is smallest relative to the time since the later detection. Any merge only raises ages.
- **Rejected on paper:** the closest pair, and the smallest sum. Either can accumulate in the newest freeze, which every age spans.
- **Test:** "short freezes an hour after a long one" in `freeze_vectors.json`, and "after an old freeze" in `TestClockMonitorAddsFreezesToEarlierAges`.
