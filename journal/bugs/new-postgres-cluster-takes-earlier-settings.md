# A node of an earlier cluster replaced the settings of a new one on the same database

- **Found by:** an independent test (model-labelled) of restores and upgrades.
- **Symptom:** after the documented `DELETE`, one surviving data directory brought back the earlier mapping and budget.
- **Cause:** both clusters have the database's cluster ID, and the new one began at version 1. The node's settings passed for changes that the source had lost.
- **Fix:** a snapshot that finds records of tables but no settings writes the system row `reused`. The first settings then have the commit index as their versions, with security also for the credentials. A restored backup from before the first start has no records, so the nodes' settings still win there.
- **Test:** `TestSettingsOfNewClusterOutrankThoseOfAnOldOne`.
- **Cost:** none. A survivor that runs before the new cluster has stored its settings still wins: that is also how connectors that have lost their disks and the row recover.
