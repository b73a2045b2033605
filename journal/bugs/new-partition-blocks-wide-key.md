# Each new partition blocked a table whose key exceeds its primary key

- **Found by:** an independent test (model-labelled) of the PostgreSQL source.
- **Symptom:** `check` accepted the mapping, and the next empty partition blocked the table until an operator set its replica identity.
- **Cause:** a new partition has the default identity, under which an update does not send the old value of the extra column.
- **Fix:** `check` and `config apply` refuse such a key, unless the operator has given a partition the identity. Such a table is still blocked by a partition without it. To serve it, connectors would need an index from the primary key to the key.
- **Test:** `TestCheckRefusesKeyThatNewPartitionsWouldOmit`.
- **Cost:** a new mapping must use the primary key, or set the identity of each partition.
- **Undone:** [event triggers](publication-fails-updates.md) that gave each new partition its parent's identity. They [missed a case](attached-subtree-misses-full-identity.md), and [failed updates](inherited-full-identity-fails-updates.md).
