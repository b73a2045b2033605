# A type change that was reverted during a snapshot left the other type's text

- **Found by:** an independent test (model-labelled) of the PostgreSQL source, as a remainder of [a reverted swap](reverted-swap-during-snapshot.md).
- **Symptom:** a column changed from `timestamp` to `timestamptz` and back, which rewrites nothing in UTC. The rows that were read in between stayed fresh with the suffix `+00`.
- **Cause:** a reader compared only the table and the column numbers of its result with the shape, and the shapes before and after the snapshot were equal.
- **Fix:** it also compares the types. A table that fails in a snapshot is reloaded.
- **Test:** `TestReaderReadsOnlyTheTypesOfItsShape`.
- **Cost:** none.
