# With a distant database, harmless DDL refused other tables

- **Found by:** an independent test (model-labelled) of the PostgreSQL source.
- **Symptom:** at a round trip of 150 ms, an empty partition raised the age of another table from 0.5 s to 3.5 to 3.8 s.
- **Cause:** no heartbeat is sent during an inspection, and a new partition took 13 round trips, or more after a conflict between connectors.
- **Fix:** the statements are pipelined, a known catalog is confirmed in one round trip, and a connector does not read back its own record. That leaves 6.
- **Test:** `TestNewPartitionTakesFewRoundTrips`.
- **Cost:** none. In one run the ages peaked at 1.6 s, and at 1.2 s for `SET DEFAULT`. The pause [still grows](new-partition-refuses-other-tables-remainder.md) with the distance.
