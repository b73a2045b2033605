# A large write from a closed connection overwrote a newer one, because its retransmission counted as newly sent

- **Found by:** an independent test (model-labelled), area histories. It remained after dropped-segments-pass-for-drained-backlog.md.
- **How it showed:** a connection carried three values of 1 MB and a short pipeline. During its cache's pause of 1.6 s, the client sent a `SET` of 900 KB, closed, and wrote the key elsewhere. The old value won in 5 of 5 rounds.
- **Cause:** the kernel dropped the end of the command, and the client retransmitted it 1.6 s after the pause. `backlogLifetime` had passed, so the write had the send time of the retransmission, and did not count as overtaken.
  After that was fixed, 2 of about 250 rounds still lost the write. A trace of one showed `endAcknowledgedBacklog` counting an old reply as later output, as when the cache stops between a send and its update of `writtenBytes`.
- **Fix:** `backlogLifetime` restarts when input follows a silence after dropped segments. Output counts as preceding a read from before its system call on. Pauses of 1.49 to 1.6 s then lost 0 of 61 rounds.
- **Test:** `TestLateRetransmissionHasSendTimeOfBacklog` and `TestOutputFromBeforeReadEndsNoBacklog` in `internal/transport/delivery`.
- **Cost:** such a write from an open connection also counts as overtaken, so it needs a probe, and gets `UNAVAILABLE` if it has a condition. Each write to a socket has two more atomic stores.
