# A second restore forgot the first one's lost commits

- **Found by:** an independent test (model-labelled).
- **How it showed:** a restored cluster was backed up and restored again. The first refused the floor of a lost commit, and the second answered `fresh` with the row from before it.
- **Cause:** `config.Restore` had one gap, and a backup did not carry it.
- **Fix:** the settings and the backup's header hold a list of gaps, to which each restore adds one.
- **Test:** `TestRestoreRefusesOnlyLostFloors`.
- **Cost:** about 50 bytes for each restore. 681ca51c ignores the field.
