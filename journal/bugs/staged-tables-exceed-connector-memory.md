# A transaction with several large tables is held in memory whole

- **Found by:** an independent test (model-labelled).
- Trigger: plain use. One transaction writes 450 MB to each of 8 mapped tables, as an import in a single transaction does. It needs 3.2 GB of disk.
- Cause (inferred from the code and the control): `applyLog` (internal/role/source/postgres/apply.go) calls `loadSpool` for each table below `maxLogBytes`. Above `max_transaction_size`, `beginBacklog` then moves those entries to `backlogLog` with `takeEntries`, so `applyLogs` no longer frees them. They stay until a loader has sorted them, and nothing bounds their sum.
- **Fix:** a backlog keeps its log only if that fits `maxResidentBytes` with the waiting logs and the rest of its transaction. A spool is read into a buffer of its size. In one run of the script each, the commit added 6 GiB before, 4,045 MiB with a bound on the waiting logs alone, 3,429 MiB with the rest of the transaction, and 2,603 MiB with the buffer.
- **Cost:** a table without its log is read with SQL.
- **Test:** `TestLogsOfBacklogsAreBoundedTogether`.
