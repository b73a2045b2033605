# A promoted standby behind PgBouncer is never served (open)

- **Found by:** an independent test (model-labelled).
- Trigger: an ordinary failover, with a PgBouncer in session mode in front of each server. The script uses 1.18, and routes replication connections past it. No later version was available here.
- Cause: PgBouncer keeps the `ParameterStatus` messages of a pool's first server connection, and sends them to each later client. The connector's own probe opens that connection while the server is a standby. `connectControl` (internal/role/source/postgres/connect.go) then trusts `in_hot_standby=on`, and returns `errStandby`.
- Suggested fix: select `pg_is_in_recovery()` in the last statement of `setUpSession`, and use that. `disableConversion` (encoding.go) also reads a startup status, `server_encoding`, and could take it from the same statement.
- **Test:** `test/knownbugs/testdata/postgres/pooler-hides-promotion/run`, as an expected failure.
