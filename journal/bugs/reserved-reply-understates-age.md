# A long pipeline got results of `FGET` 2 s after their `age_ms` was measured

- **Found by:** a review (model-labelled) of the probes.
- **How it showed:** a pipeline of `SET` and `FGET` exceeded the socket of a cache, which was then cut off. Its last answers were 2.0 to 2.1 s older than their `age_ms` in 3 of 3 rounds. The delivery reserve is 250 ms.
- **Cause:** the cache keeps the last 256 bytes of its output for probes until the next write's result or timeout. Only the budget limited that wait, though the bytes can hold a label.
- **Fix:** bytes with a result of `FGET` or `FMGET` wait for at most half of the delivery reserve. A probe without output fails, so a shorter wait cannot admit the write of a closed connection.
- **Test:** `TestBacklogDelaysLabelByLessThanDeliveryReserve`.
- **Cost:** if such a pipeline's commits take over 125 ms, its overtaken writes are probed as those before a first reply are, so a conditional one can get `UNAVAILABLE`.
  Two caches 100 ms from the source, each with 6,000 pairs of `SET` and `FGET` on 200 shared keys, had no error before or after, in one run each.
