# The leaves of an attached subtree did not get `REPLICA IDENTITY FULL`

- **Found by:** an independent test (model-labelled) of the event triggers of 24b40ce.
- **Symptom:** the table was blocked after `ATTACH PARTITION` of a partitioned table.
- **Cause:** the trigger took a leaf for new only if its own `pg_inherits` row was.
- **Fix:** [the triggers were removed](publication-fails-updates.md). No release had them.
- **Test:** none remains, since the setup creates no trigger.
- **Cost:** the two bugs that they had fixed are open again.
