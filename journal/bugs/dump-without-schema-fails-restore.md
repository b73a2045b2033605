# A dump without the connector's schema did not restore

- **Found by:** an independent test (model-labelled) of the event triggers of 24b40ce.
- **Symptom:** `pg_restore` failed at `CREATE EVENT TRIGGER`.
- **Cause:** event triggers belong to no schema, so `pg_dump --exclude-schema` kept them and omitted their function.
- **Fix:** [the triggers were removed](publication-fails-updates.md). No release had them.
- **Test:** none remains, since the setup creates no trigger.
- **Cost:** the two bugs that they had fixed are open again.
