# A lock on the parent hides a brief attachment (open)

- **Found by:** an independent test (model-labelled).
- **Trigger:** a filled table is attached and detached between two heartbeats less than 1 s apart. At the second, any transaction holds
  SHARE UPDATE EXCLUSIVE on the parent. That needs no further DDL: the script runs `ANALYZE`.
- **Cause:** `findBriefAttachments` attributes the new invisible entry to the lock's holder and defers it, while the heartbeat confirms the table.
- **Suggested fix:** defer only if a holder of the parent's lock has an ACCESS EXCLUSIVE lock on a table outside the shape, and defer at most
  that many entries. Otherwise keep the row in docs/known-issues.md, narrowed to this trigger.
- **Test:** `test/knownbugs/testdata/postgres/later-ddl-hides-brief-attachment/run`, as an expected failure.
