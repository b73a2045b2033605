# A proxy's idle timeout makes the connector repeat its snapshot without end

- **Found by:** an independent test (model-labelled).
- Trigger: a proxy or load balancer closes idle connections sooner than the connector stores a snapshot. The script is scaled down: HAProxy with 1 s, and 3 M narrow rows. A timeout of 50 s would need tens of millions of rows, or a slower disk (inferred, not run).
- Cause: `takeSnapshot` (internal/role/source/postgres/load.go) leaves `s.stream` silent during `restoreRows`, since `runWithKeepAlive` uses only the control connection. `followStream` then fails on it. The stored snapshot is complete and its slot exists, but the next session discards it: the connector has no published commit to report, and `isCurrent` requires `last.xid != 0`.
- **Fix:** after a snapshot or a copy, the session tests the stream's connection, and replaces one that has ended. It keeps a working one, because a drained proxy accepts no other. Periodic statements would depend on the proxy's timeout.
- **Test:** `TestSnapshotOutlastsTheIdleConnectionOfTheStream`.
