# A closed pipeline overwrote a newer write, because dropped segments passed for a drained backlog

- **Found by:** an independent test (model-labelled), area histories. It remained after shrunk-receive-buffer-drops-probe-reset.md.
- **How it showed:** a connection carried three values of 1 MB and a short pipeline. During its cache's pause of 0.2 or 0.55 s, the client sent a `SET` and a long tail, closed, and wrote the key elsewhere. The old value won in 10 of 10 rounds.
- **Cause:** `LimitUnreadInput` shrinks the receive buffer below the advertised window, so the kernel dropped the tail. Until the client's retransmission timeout the socket was empty, and 5 ms of that counted as the end of the backlog.
- **Fix:** such a connection can hide a close for 2 s after it has both delivered a full buffer and dropped a segment, so it needs a probe. Both pauses, and a half-close in the longer one, then lost 0 of 10 rounds.
  Requiring an acknowledgement after every burst was rejected on paper: a large conditional write has no byte for a probe.
- **Test:** `TestDroppedSegmentsAreNoDrainedBacklog` in `internal/transport/delivery`.
- **Cost:** one `getsockopt` for each check in those 2 s, in which no backlog counts as drained. Healthy pipelines on shared keys were refused nothing. After a stall of the link, the run of half-close-behind-backlog-overwrites.md
  had 17,000 to 29,000 refusals in 4 of 4 runs, against as many in 2 of 5 before.
- **What remains:** a close behind segments that the network loses is the late close of known-2-delayed-write.md.
