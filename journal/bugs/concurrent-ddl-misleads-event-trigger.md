# Concurrent DDL on two partitions left the table in the wrong publication

- **Found by:** an independent test (model-labelled) of the event triggers of 24b40ce.
- **Symptom:** an update failed, or the table stayed blocked.
- **Cause:** each transaction decided without a lock on the root, and missed the other's change.
- **Fix:** [the triggers were removed](publication-fails-updates.md). No release had them.
- **Test:** none remains, since the setup creates no trigger.
- **Cost:** the two bugs that they had fixed are open again.
