# The event trigger gave a new partition an identity that failed its updates

- **Found by:** an independent test (model-labelled) of the event triggers of 24b40ce.
- **Symptom:** updates failed beside another publication's column list, and a virtual column blocked the table.
- **Cause:** the trigger passed `FULL` on whenever the parent had it, without the tests that `postgres check` makes.
- **Fix:** [the triggers were removed](publication-fails-updates.md). No release had them.
- **Test:** none remains, since the setup creates no trigger.
- **Cost:** the two bugs that they had fixed are open again.
