# Over a Unix socket, a paused connector kept a table's lock

- **Found by:** the fix of [a paused snapshot](paused-snapshot-blocks-sql.md) (model-labelled), as its remainder.
- **Symptom:** DDL on the table waited for as long as the connector was paused.
- **Cause:** the backend was blocked in a send, and `tcp_user_timeout` does not apply to a Unix socket.
- **Failed:** `transaction_timeout` and `statement_timeout`. With both at 1 s, a blocked `COPY` still held its lock after 4 s, on 17.10 and 18.6.
- **Not tried:** a cursor `WITH HOLD` sends its rows after the locks are gone, but needs a commit, which ends a snapshot.
- **Fix:** over a Unix socket, each session runs a loop in the server, in `send_watchdog.go`. It terminates a backend of its role whose query starts with the reader's comment, and has waited in a send in every sample of 10 s.
- **Test:** `TestPausedReadOverUnixSocketReleasesItsLock`. Another blocked client of that role survives in it.
- **Cost:** over a Unix socket, one more connection, which `pg_stat_activity` always shows as active. The watchdog cannot see progress, so a statement that the connector needs over 10 s to receive can be ended too, and its load repeats. TCP is unchanged.
