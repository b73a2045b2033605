# A migration during a snapshot crashed PostgreSQL

- **Found by:** a model tester, at 681ca51c.
- **Symptom:** an update and `ALTER COLUMN ... TYPE bigint` during a snapshot ended the WAL sender with signal 11, and so every session of the server.
- **Cause:** the snapshot read the tables on the replication connection. Its backend then decoded earlier tuples with the later columns that it had cached.
- **Fix:** the slot exports its snapshot, and ordinary connections import it. The replication connection runs no SQL on a mapped table.
- **Test:** `TestMigrationDuringSnapshotLeavesTheStreamIntact`.
- **Cost:** a snapshot needs one more connection.
