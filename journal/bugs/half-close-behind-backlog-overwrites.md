# A half-closed pipeline with a backlog overwrote a newer write (narrowed)

- **Found by:** an independent test (model-labelled), area histories. It is a regression from long-tail-hides-closed-connection-remainder.md.
- **How it showed:** during its cache's pause of 0.5 s, a client sent a `SET` and 1 MB more, called `shutdown(SHUT_WR)`, and wrote the key elsewhere. The old value won in 5 of 5 rounds.
- **Cause:** the FIN waits behind the backlog, and a half-closed socket accepts a probe like an open one.
- **Fix:** for a write from before a long pause of the cache, only the end of the backlog shows an open client. The script then lost 0 of 5 rounds.
- **Test:** `TestProbeAfterLongPauseNeedsEndOfBacklog` in `internal/transport/delivery`.
- **Cost:** after such a pause, an open pipeline that exceeds the socket gets `UNAVAILABLE` for its overtaken writes from before it.
- **What remains:** the rule does not cover a half-close in a shorter pause, or in a stall of a link or the source. With a link delayed by 600 ms, the old value wins in 5 of 5 rounds: see the expected failure in `test/knownbugs`.
