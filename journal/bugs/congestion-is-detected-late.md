# A congested connection was detected late when its replies arrived in groups

- **Found by:** `TestQueueInTheNetworkIsRefusedAtOnceAndEnds`, which failed once in CI. With the link's rate varied by 1%, 3 of 100 runs failed.
- **How it showed:** the queue had drained after 4.0 to 5.25 s. In one run the client reached its limit of 32,768 open reads, and answered nothing until 7 s.
- **Cause:** at a constant latency, the estimate of P20 cycles between 75% and 106% of it. A read saw only its value after a group of replies, which could stay
  below 1 s until the calls timed out. Those give no samples.
- **Fix:** congestion begins with the peak of that cycle. The queue had then drained after 3.75 to 4.25 s in all 100 runs.
- **The test was also wrong, twice.** Its link delivers 1,100 replies at once, so the count of one second was 8,976 to 9,813 by phase, at a constant rate. It now measures
  the rate from the first delivery of that second to the last. The link also had a capacity in bytes, which the limit took for 10,000 replies. A cache's excess adds 3 bytes to
  a reply of 30 while it decays, so in 3 of 20 runs under the race detector the fully used link carried 8,657. It now carries 10,000 replies, where cd0fa5f had 10,160.
  The load and the limits of 9,000 and 300 ms are unchanged. With the capacity varied by 1%, 60 runs gave 9,904 to 10,098.
- **Test:** `TestCongestionDoesNotDependOnTheSizeOfAGroupOfReplies` in `internal/transport/wire`.
- **Cost:** two comparisons for each reply.
