# With a round trip to the cache, the tail of a closed pipeline overwrote later writes

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** at a round trip of 20 ms, a client sent 30 `SET`s of 2 KB, closed, and wrote the keys elsewhere. Old values won in 10 of 10 rounds.
- **Cause:** the congestion window held the tail and the close. A reply that the client had not acknowledged moved the tail's send time. The socket held no backlog, so the cache also confirmed the connection without a probe.
- **Fix:** a write has the time of the first input that no acknowledged output follows. That alone still lost writes in each round, so a Redis connection whose input ends within a command is also probed. The script then lost none in 10 rounds each at 2, 20 and 80 ms. Random pipelines at 4 and 20 ms lost writes in 4 of 666 rounds, against 40 of 648: see the [remainder](slow-pipeline-hides-close-remainder.md).
- **Test:** `TestOnlyAcknowledgedOutputMovesSendTime` and `TestProbeRevealsCloseBehindPartialRequest` in `internal/transport/delivery`.
- **Cost:** up to 256 bytes for each connection, and one system call in 16 reads. Other writers of a key of a pipeline at 1 Mbit/s wait for its probes: up to 0.15 s at a round trip of 20 ms and 0.72 s at 150 ms, against 0.03 s. Twelve kinds of open traffic on a shared key had no refusal at 2, 20 or 150 ms. By the code, the [refusals after a stall](link-stall-refuses-open-pipelines.md) now also apply to such a pipeline.
