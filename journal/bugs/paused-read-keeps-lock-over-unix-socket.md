# Over a Unix socket, a paused connector keeps a table's lock (open)

- **Found by:** the fix of [a paused snapshot](paused-snapshot-blocks-sql.md) (model-labelled), as its remainder.
- **Symptom:** DDL on the table waits for as long as the connector is paused.
- **Cause:** the backend is blocked in a send, and `tcp_user_timeout` does not apply to a Unix socket.
- **Failed:** `transaction_timeout` and `statement_timeout`. With both at 1 s, a blocked `COPY` still held its lock after 4 s, on 17.10 and 18.6.
- **Not tried:** a cursor `WITH HOLD` sends its rows after the locks are gone, but needs a commit, which ends a snapshot.
- **Tried and reverted:** in 422214fd each connector kept a `DO` loop running in the server, which terminated its readers after 10 s in a send. An independent test (model-labelled) found it worse than the bug.
  A healthy load at 1 MB/s never ended, because the loop cannot see progress. The loop took the last connection of a role with a limit of 3. Beside a paused connector it blocked a smart shutdown.
- **Test:** none. The reverted commit has one.
