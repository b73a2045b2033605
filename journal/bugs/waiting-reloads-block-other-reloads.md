# Reloads that wait for open transactions blocked those of other tables

- **Found by:** an independent test (model-labelled) of the PostgreSQL source, as a lead.
- **Symptom:** with one connector and three tables whose reloads waited for a writer, a fourth table stayed refused after its own migration.
- **Cause:** a loader holds one of the connector's three connections during `waitForWriters`. Repairs of TOAST rows need one too.
- **Fix:** after a second, a waiting loader gives up its connection if another table is queued for one. Its next attempt keeps the list of writers, so later transactions do not prolong the wait.
- **Test:** `TestLoadsThatWaitForWritersBlockNoOtherLoad`, which replaces the script.
- **Cost:** with more waiting loads than connections, each reconnects about once a second.
