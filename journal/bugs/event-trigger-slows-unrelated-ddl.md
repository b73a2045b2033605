# The event triggers made a transaction of many DDL statements quadratic

- **Found by:** an independent test (model-labelled) of the event triggers of 24b40ce.
- **Symptom:** to drop 1,000 unmapped tables took 8 to 15 s, against 0.8 s.
- **Cause:** each statement examined every relation that its transaction had locked.
- **Fix:** [the triggers were removed](publication-fails-updates.md). No release had them.
- **Test:** none remains, since the setup creates no trigger.
- **Cost:** the two bugs that they had fixed are open again.
