# A proxy's idle timeout makes the connector repeat its snapshot without end (open)

- **Found by:** an independent test (model-labelled).
- Trigger: a proxy or load balancer closes idle connections sooner than the connector stores a snapshot. The script is scaled down: HAProxy with 1 s, and 3 M narrow rows. A timeout of 50 s would need tens of millions of rows, or a slower disk (inferred, not run).
- Cause: `takeSnapshot` (internal/role/source/postgres/load.go) leaves `s.stream` silent during `restoreRows`, since `runWithKeepAlive` uses only the control connection. `followStream` then fails on it. The stored snapshot is complete and its slot exists, but the next session discards it: the connector has no published commit to report, and `isCurrent` requires `last.xid != 0`.
- Suggested fix: open a new replication connection after the rows are stored, with the check of `connectStream`. `postgres/migration-during-snapshot-crashes-server` needs that too. A statement every few seconds would also do.
- **Test:** `test/knownbugs/testdata/postgres/idle-proxy-repeats-snapshot/run`, as an expected failure.
