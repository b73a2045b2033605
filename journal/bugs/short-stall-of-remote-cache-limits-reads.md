# A stall of 1.5 s in the only remote cache refused a lagging cache's reads for 18 s

- **Found by:** a model-labelled test of 3e2c9d95, in the virtual time of `runWithLaggingRegion`. It was not tried on real processes, and has no script. b923b30d has no such limit.
- **Promise:** reads past their budget are served from another region while the link has capacity.
- **Trigger:** a lagging cache delegates 100 reads a second of 100 bytes to its only remote peer, on a link that is about 5% used. The input from that peer stalls once.
- **Effect:** about 1,800 of 4,000 reads get the final refusal `no_token`.
- **Repeats:** 2 of 2 phases with a stall of 1.5 s, and 1 of 2 with 2 s. Stalls of 1 s and of 2.5 to 8 s caused none, nor did an added delay of 300 or 480 ms.
- **Cause:** with the survey's own timeout and delay of 400 ms each, such a stall reaches `minPartitionDuration`. Then `followsPartition` lets the one interval with the stalled reads lower the share for `shareHoldDuration`. With `followsPartition` always false, there was no such refusal.
- **Fix:** `followsPartition` also needs two late reads that have started after `healedAt`. After a stall, only the earlier reads are late.
- **Test:** `TestStallOfTheOnlyRemoteCacheLimitsNoReads`, with two stalls in four phases. One of those had 329 refusals of 800 before.
- **Cost:** after a partition, the limit starts at least 450 ms after the survey has found a peer. In [the collapse](remote-reads-keep-region-stale.md), on three cores, the region was current after 10, 20, 20 and 30 s, against 20 s in three runs before. It was sampled every 10 s.
- **Gap in the tests:** `TestLateRemoteReadsYieldTheLinkToTheStream` passes through `followsPartition`, although it has no partition: the congestion delays the survey. It passes with `minCongestedCount` 30, and fails without `followsPartition`, when the limit starts after 9 s instead of 5 s. So it does not test the rule of three intervals.
