# Without a fault, a quarter of a sequential client's pipelined writes got `UNAVAILABLE`

- **Found by:** an independent test (model-labelled), area the fixes of late writes. It was a regression from the fix of long-tail-hides-closed-connection.md.
- **How it showed:** a client alternated between two connections, with 1,000 `SET`s to the same keys and 0.3 s of sleep. 4,509 of 16,000 writes were refused as overtaken.
- **Cause:** every request within 1 s of a read of 4 KiB was dated to that read, although the client had since read every reply. The idle link to the leader then counted as a stall.
- **Fix:** a backlog ends once its socket was drained and the open client has acknowledged later output. The script now fails 0 of 16,000.
- **Test:** `TestAcknowledgedReplyEndsBacklog` in `internal/transport/delivery`.
- **Cost:** a `getsockopt` and a `poll` for the read that follows an answered backlog.
