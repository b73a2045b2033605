# A half-closed write was refused as overtaken by a write that was acknowledged before it was sent

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** one client set one key 50 times, each on a new connection that it half-closed. 15 to 23 writes got `UNAVAILABLE`. a95a575 refuses none.
- **Cause:** a write counted as sent when its socket was last seen empty, up to 0.4 s early. The leader also used the earliest time of a batch for all of its writes.
- **Fix:** the kernel's receive timestamp dates the write, and a confirmation has that time for each closed connection. The kernel gives unread data the timestamp of a later FIN, so `TCP_INFO` bounds it by the time of the last data. After a stall, and outside Linux, the earlier bound stays. The ordering deadline is unchanged.
- **Test:** `TestSendTimeLiesBetweenSendAndClose` in `internal/transport/delivery`, and `TestHalfClosedWriteFollowsAcknowledgedOne` in `internal/write`. On the real programs, none of 600 half-closed writes was refused: without a pause, through two caches, on new and on idle connections, with values of up to 600 KB.
- **Cost:** `recvmsg` in place of `recvfrom`, and one `getsockopt` for each read that holds a write. stock-retry-overwrites-remainder.md has the measurements.

A half-closed write is still refused if another connection changes its key while it is in flight. A client that half-closes and waits sends the same segments as one that closes and then makes that other write.
