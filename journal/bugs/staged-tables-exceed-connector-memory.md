# A transaction with several large tables is held in memory whole (open)

- **Found by:** an independent test (model-labelled).
- Trigger: plain use. One transaction writes 450 MB to each of 8 mapped tables, as an import in a single transaction does. It needs 3.2 GB of disk.
- Cause (inferred from the code and the control): `applyLog` (internal/role/source/postgres/apply.go) calls `loadSpool` for each table below `maxLogBytes`. Above `max_transaction_size`, `beginBacklog` then moves those entries to `backlogLog` with `takeEntries`, so `applyLogs` no longer frees them. They stay until a loader has sorted them, and nothing bounds their sum.
- Suggested fix: count the logs of backlogs toward `maxResidentBytes`. Beyond that, pass no log, so that the loader reads the table with SQL, or write the entries back to a spool.
- **Test:** `test/knownbugs/testdata/postgres/staged-tables-exceed-connector-memory/run`, as an expected failure.
