# A restarted cache refuses the watch of an outdated table, and degrades its keys (open)

- **Found by:** an independent test (model-labelled). 2a49b363 refuses every such watch.
- **Promise:** the watch of an outdated table "ages and degrades as its keys do" (docs/build/watches.md).
- **Trigger:** a cache starts while the table is outdated.
- **Result:** `FGET` is degraded, and a watch of the same key is refused, in every run. The control degrades both.
- **Cause:** such a cache has only the replica's unverified age for the table. Reads take that as a label, and `buildWatermark` does not.
- **Not fixed:** the manual states the exception. Using that age in `passOutdatedState` would extend [its known omission of a freeze](frozen-replica-labels-miss.md) to watches.
- **Script:** `postgres/restarted-cache-refuses-outdated-watch`.
