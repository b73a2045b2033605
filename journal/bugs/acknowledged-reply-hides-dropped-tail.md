# The dropped tail of a closed pipeline overwrote newer writes, because its client had acknowledged replies

- **Found by:** an independent test (model-labelled), area histories.
- **How it showed:** without a fault, a connection carried three values of 1 MB and a short pipeline. It sent 450 `SET`s of 2 KB, read replies after 40 ms, closed, and wrote the keys elsewhere. About 322 old values won in each of 10 rounds.
- **Cause:** the kernel dropped the tail. The acknowledged replies ended the backlog, so the retransmission had its own time, which followed the newer writes.
- **Fix:** input that follows a recent drop and an empty socket counts as sent at the previous read. The script then lost 0 of 10 rounds. With varied lengths and delays, 0 of 60 rounds lost a write, against 17 before.
- **Test:** `TestRetransmissionAfterAcknowledgedReplyHasEarlierSendTime` in `internal/transport/delivery`.
- **Cost:** the first request within 2 s of such a drop is dated early, so it can need a confirmation. If its client half-closes, and another connection has changed its key since that read, it gets `UNAVAILABLE`.
