# A killed cache's kernel delivered an expired reply

- **Found by:** `TestPromises`, once, on starved cores.
- **How it showed:** a slow reader asked 80 ms before its cache was killed. The reply arrived 0.85 s later as fresh, under a budget of 661 ms.
- **Cause:** the kernel goes on sending the output of a socket whose process has ended. No guard was left to reset it, and `TCP_USER_TIMEOUT` is coarse.
- **Fix:** a connection gets `SO_LINGER` of zero with its first answer, and loses it just before an orderly close.
- **Cost:** two system calls for each connection. The clients of a killed cache get a reset in place of the end of the stream.
- **Test:** `TestKilledProcessSendsNoFurtherOutput` and `TestCloseAfterDeliveredReplyIsOrderly`.
