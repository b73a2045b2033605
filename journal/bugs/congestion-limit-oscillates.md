# The limit of a congested connection oscillated

- **Found by:** `TestQueueInTheNetworkIsRefusedAtOnceAndEnds`, which failed in 1 of 12 runs.
- **How it showed:** on a link of about 9,200 replies a second, the highest latency of each half second moved between 180 and 304 ms, and 8,789 reads of one second were answered in time.
- **Cause:** the limit moved by fixed steps, while the latency follows it with a delay.
- **Fix:** the step is proportional to the distance from the target. That latency now stays between 190 and 211 ms, and the unchanged test passed 30 of 30 runs.
- **Cost:** none.
