# A cache stopped for 3 to 4 s when its window first reached the limit

- **Found by:** an independent test (model-labelled).
- **How it showed:** after about 6 M small changes under a lag, the stream stood still for 3.5 to 4.4 s, and hits on a path of 2 s were refused.
- **Cause:** the first excess compacted three quarters of the window at once, under the store's lock.
- **Fix:** compaction starts at three quarters of the limit, and each segment compacts at most four times its own size.
- **Test:** `TestSegmentCompactsBoundedPartOfWindow`. `TestWindowsOfViewsShareOneLimit` measured the limits with one hot key, whose window now stays smaller. It uses distinct keys, with the same expectations, and passes before the fix too.
- **Result:** the original case refused nothing, and its slowest reply took 0.08 s.
- **Cost:** pinned reads lose old versions from three quarters of the limit.
