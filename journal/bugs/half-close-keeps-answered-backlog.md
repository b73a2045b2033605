# A half-closed write was refused because of a write from before it was sent

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** a connection had the reply to a write of 8 KB. Another cache wrote a key. 0.3 s later the connection wrote that key and half-closed, and got `UNAVAILABLE` in 20 of 20 rounds.
- **Cause:** an acknowledged reply ended a backlog only if neither a reset nor a FIN had arrived.
- **Fix:** it also does if the backlog ended with a request, no segment was dropped, and 1.5 round trips plus 5 ms then passed without input. The script then had 0 refusals in 20 rounds, also with 500 KB. There is a [remainder](half-closed-write-is-dated-early-remainder.md).
- **Test:** `TestHalfCloseKeepsOnlyUnfinishedBacklog` in `internal/transport/delivery`.
- **Cost:** one system call for such a read.
