# A running import hid a start of every node on an old copy

- **Found by:** an independent test (model-labelled), area operator's tools.
- **How it showed:** every node returned on an old copy during an import, and another writer passed the import's last commit index. The import, or a later `--resume`, exited with 0 while 100 of 2,000 rows were absent, in 6 of 6 runs.
- **Cause:** the import replaced its lineage ID without comparing the earlier one.
- **Fix:** the checkpoint also holds the index of that ID. A lineage that contradicts it fails the import, at each refresh, at the end and at `--resume`. That also covers a credential without read access.
- **Test:** `TestRunningImportFailsOnContradictingLineage` in `cmd/freshpath`.
- **Cost:** one optional field in the checkpoint.
