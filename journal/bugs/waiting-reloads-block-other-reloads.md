# Reloads that wait for open transactions block those of other tables (open)

- **Found by:** an independent test (model-labelled) of the PostgreSQL source, as a lead.
- **Symptom:** with one connector and three tables whose reloads waited for a writer, a fourth table stayed refused after its own migration.
- **Cause:** a loader holds one of the connector's three connections during `waitForWriters`. Repairs of TOAST rows need one too.
- **State:** open, and no fix was built. A loader could give up its connection while it waits, if its next attempt keeps the list of writers.
- **Test:** the expected failure in `test/knownbugs`.
