# `import --resume` misses some losses, and reports others wrongly

- **Found by:** an independent test (model-labelled), area operator's tools.
- **How it showed:** after a start on old copies, `--resume` exited with 0 while 100 of 2,000 rows were absent: with a checkpoint of a95a575, and with a write-only credential and no member's status.
  It demanded a repeat although no row was lost: after an epoch, and after its last rows had been overwritten while no member answered or 17 terms had passed.
- **Cause:** in each case the import lacks the lineage or the row versions that [its check](resumed-import-skips-lost-rows.md) compares.
- **State:** open, and no further fix was tried. The refusals are a regression from that check, which was kept because the silent loss was worse.
- **Test:** the expected failure in `test/knownbugs`.
- **Since then:** ended by [a marker row](../import-marker.md). The script is a regression test.
