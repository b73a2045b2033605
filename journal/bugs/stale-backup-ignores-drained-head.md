# `--allow-stale` ignored a drained head with the newest rows

- **Found by:** an independent test (model-labelled), area operator.
- **How it showed:** with the source lost and the active head behind, `backup` and `export` saved 20 of 20 old values although a drained head had the new ones.
- **Cause:** `listSnapshotNodes` listed only active nodes.
- **Fix:** with `--allow-stale` it also ranks the drained and joining heads.
- **Test:** `TestStaleExportTakesTheRowsOfADrainedHead` in `cmd/freshpath`.
- **Cost:** such a head whose store is not open delays or fails the command, as an active one does.
