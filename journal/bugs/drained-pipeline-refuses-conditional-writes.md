# For 2 s after a pipeline, a sequential client's writes got `UNAVAILABLE` or a reset

- **Found by:** an independent test (model-labelled), area histories. It is a regression from dropped-segments-pass-for-drained-backlog.md.
- **How it showed:** without a fault, a connection sent 1,000 `SET`s of 2 KB, read every reply, and then sent one write at a time to a key that others also wrote. 59 of 620 conditional writes were refused, and 9 of 18 other connections were reset.
- **Cause:** `mayAwaitRetransmission` stayed true for 2 s, although the dropped input had arrived. Each overtaken write therefore needed a probe, for which a sequential client has at most two bytes.
- **Fix:** the drops from before a read that drained the socket stop counting once the client has acknowledged later output and sent more input. The script then had no refusal or reset,
  and the script of the lost write still lost 0 of 10 rounds. Ending the state only at a short read was tried first, and still refused a third of the conditional writes of 40 KB.
- **Test:** `TestRequestAfterAcknowledgedReplyEndsRetransmissionWait` in `internal/transport/delivery`.
- **Cost:** one `getsockopt` for each read of a connection after `LimitUnreadInput`.
- **What remains:** large-conditional-writes-refused-after-pipeline.md.
