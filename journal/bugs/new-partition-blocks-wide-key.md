# Each new partition blocked a table whose key exceeds its primary key

- **Found by:** an independent test (model-labelled) of the PostgreSQL source.
- **Symptom:** `check` accepted the mapping, and the next empty partition blocked the table until an operator set its replica identity.
- **Cause:** a new partition has the default identity, under which an update does not send the old value of the extra column.
- **Fix:** `check` and `config apply` refuse such a key, unless the operator has given the table or a partition `REPLICA IDENTITY FULL`. `check` then prints that for the table itself, and the [event triggers](publication-fails-updates.md) give it to each partition in the transaction that adds it. An index from the primary key to the key in each connector would need no trigger, but doubles the stored keys, and a reload would need tombstones for it.
- **Test:** `TestCheckRefusesKeyThatNewPartitionsWouldOmit`, `TestNewPartitionKeepsWideKeyServed`.
- **Cost:** a new mapping must use the primary key, or set the identity. Without the triggers, the operator sets it for each partition.
