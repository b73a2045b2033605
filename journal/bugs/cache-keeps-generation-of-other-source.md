# A cache kept a generation that it had started without `postgres`

- **Found by:** a model tester, in the code. It was not reproduced on processes.
- **Cause:** on PostgreSQL, a fill from before the start of a generation must not become an entry. A cache whose own file lacks `postgres` started without that bound, and kept the generation when it adopted the cluster's settings.
- **Fix:** a change of the kind of source replaces the datasets.
- **Test:** `TestAdoptionOfAPostgresConfigurationStartsAGenerationWithStatuses`.
- **Cost:** none, because such a cache has answered nothing yet.
