# Hundreds of large Go or HTTP requests failed the writes of other clients

- **Found by:** a load test of the limits (model-labelled).
- **How it showed:** 900 TLS connections each sent a frame of 44 MiB to a cluster on two cores. Another client's `SET` and `GET` took up to 6.8 s, and 3 of its 8 writes got `UNKNOWN` or `UNAVAILABLE`.
  With 300 HTTP bodies of 29 MiB they took up to 4.5 s, and 1 of 94 writes got `UNKNOWN`.
- **Cause:** The read of a large request never blocked behind a fast sender, so each connection took a whole time slice ahead of heartbeats and commits. The Redis front end already yielded.
- **Fix:** Both yield after each 128 KiB, of accepted and of refused requests. No write failed then, and the longest times were 1.1 s and 0.5 s. Each figure is from one run of 15 s.
  Yielding only while a refused frame was discarded still failed 2 of 23 writes.
- **Test:** `TestLargeFrameOfFastClientYieldsProcessor` and `TestLargeBodyOfFastClientYieldsProcessor`.
- **Cost:** A large request waits for the run queue once for each 128 KiB.
