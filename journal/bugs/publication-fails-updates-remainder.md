# PostgreSQL rejects updates once a published table has no identity

- **Found by:** the project's own records. [Event triggers](publication-fails-updates.md) were tried, and undone.
- **Symptom:** `DROP CONSTRAINT` of the primary key succeeds, and the next `UPDATE` fails.
- **Cause:** the executor refuses an update if a publication sends it and the table has no identity. `pgoutput` sends an update only if a publication does, by the same catalog rows. The update can be in the DDL's own transaction,
  so only code inside that transaction, which is an event trigger, can change the publication in time.
- **State:** open. No fix exists with `pgoutput` and without event triggers. These were run on PostgreSQL 18:

| alternative | result |
| --- | --- |
| `REPLICA IDENTITY FULL` on every mapped table | The update after the dropped key succeeds. But any new virtual column then fails the updates instead. Each update also logs the old row, for other subscribers too. |
| a publication of inserts only | The update succeeds, and the stream omits it. |
| a view that depends on the primary key | The `DROP CONSTRAINT` fails in place of the update. |
| `test_decoding`, which needs no publication | The update succeeds and is decoded. That plugin sends every table, by name and without its identity, so the decoder and its detection of DDL would have to be replaced. |

A connector could also drop the table from the publication at its next heartbeat, through a function with the owner's privileges. That would shorten the failure but not prevent it, and is not built.

- **Test:** the expected failure in `test/knownbugs`.
