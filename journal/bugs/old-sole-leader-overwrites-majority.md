# The majority follows a first member that leads alone on an old disk

- **Found by:** an independent test of the fixes (model-labelled), area source recovery.
- **How it showed:** a source grew from one member to three. With all down, the first started on a disk from before the growth, committed 200 writes, and added the others as learners. They returned after a reboot and followed it.
  20 of 20 prices that all three had saved read fresh with their previous value, in 3 of 3 runs at 025b523 and 2 of 2 at 7571966. The control passed twice.
- **Cause:** not traced. By the code, a healthy member accepts the appends of a sole leader without comparing histories. In some runs both members had moved their history to `lost-history`, and in others neither had.
- **Fix:** none yet; the bug is open. A member whose membership has several voters should not follow a leader whose membership is older.
- **Test:** the expected failure in `test/knownbugs`.
