# A closed pipeline overwrote a newer write, because its probe saw no reset

- **Found by:** an independent test (model-labelled), area histories. It is a regression from long-tail-hides-closed-connection-remainder.md.
- **How it showed:** on a connection that had carried large values, the first `SET` of a pipeline that was closed during its cache's pause won in 3 to 5 of 16 rounds.
- **Cause:** `ProbePeer` took 5 ms without a reset for an open client. After the receive buffer had shrunk, the kernel did not report the reset in that time.
- **Fix:** a probe needs the client's acknowledgement of its output. The script then lost 0 of 16 rounds. Output that the client has no space for still relies on the reset of its close.
- **Test:** `TestProbeWithoutAcknowledgementFails` in `internal/transport/delivery`.
- **Cost:** a probe can wait for a delayed acknowledgement. Six pipelines of 40,000 `SET`s over 5,000 shared keys of one cache took 1.2 and 1.6 s, in place of 0.7 and 0.8 s. Over three caches they were no slower. None was refused.
