# A pause of 1 s makes a lagging region refuse its delegated reads for 20 s

- **Found by:** a model-labelled test of a7a670de. It is a regression: b923b30d answers all 200 of the script's reads.
- **Promise:** a lagging cache delegates its reads to a current one (C33), and reads are highly available (B13).
- **Trigger:** a region has no stream, and its caches delegate to other regions. No link has a bandwidth limit. The remote caches pause for 1 s. A delay of 600 ms for 0.5 s, or pauses of the lagging cache itself, also start the limit.
- **Effect:** about 94% of the reads get the final refusal `no_token` for 15 s, and all are served again after about 21 s.
- **Repeats:** 3 of 3 runs with the pause. Script: `overload/short-pause-refuses-delegated-reads`.
- **Cause:** one interval with late reads counts as congestion in `adjustLinkShare`, and the share then stays low for `shareHoldDuration`. The test `isSmall` never holds for a stream that delivers no bytes.
- **Fix and test:** those of [the partition in two steps](partition-in-two-steps-stops-client-failover.md). The script passed afterwards.
- **Later:** [a stall of 1.5 s](short-stall-of-remote-cache-limits-reads.md) still passed for a partition. With a `minPartitionDuration` of 3 s, the collapse ended within 30 s in 6 of 6 runs, but `TestLateRemoteReadsYieldTheLinkToTheStream` failed, so it stays at 2 s.
