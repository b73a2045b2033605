# A promoted standby behind PgBouncer is never served

- **Found by:** an independent test (model-labelled).
- Trigger: an ordinary failover, with a PgBouncer in session mode in front of each server. The script uses 1.18, and routes replication connections past it. No later version was available here.
- Cause: PgBouncer keeps the `ParameterStatus` messages of a pool's first server connection, and sends them to each later client. The connector's own probe opens that connection while the server is a standby. `connectControl` (internal/role/source/postgres/connect.go) then trusts `in_hot_standby=on`, and returns `errStandby`.
- **Fix:** the setup of each connection selects `pg_is_in_recovery()`, without a further round trip. `server_encoding` cannot change for a database, so it still comes from the status.
- **Test:** `TestPromotedServerIsUsedDespiteItsPoolersStatus`.
