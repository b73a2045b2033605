# A partition in two steps stops the failover of Go clients for 10 s

- **Found by:** a model-labelled test of a7a670de. It is a regression: b923b30d answers every read.
- **Promise:** the Go client avoids stale caches and fails over to other regions (K3).
- **Trigger:** a region loses its streams, and at least 2 s later its caches lose the other regions too. Its clients still reach those. A step of 1 s did not show it.
- **Effect:** every read gets the final refusal `no_token` from about 1 s to 10 s after the partition.
- **Repeats:** 4 of 4 runs. Script: `overload/partition-in-two-steps-stops-client-failover`.
- **Cause:** delegations that time out within `maxOnsetSilence` count as congestion. `applyPolicy` then replaces every retryable refusal with `no_token`, also that of an admitted read, until `maxPeerSilence`.
- **Fix:** the share falls only after three congested intervals in which another region still sends, or after one that follows the end of a partition.
- **Failed:** requiring a reply to the survey in each of those intervals, since the congestion delays that too; and three intervals after a partition as well, with which the region recovered in 1 of 3 runs.
- **Cost:** after the outage of 5 s in [the collapse](remote-reads-keep-region-stale.md), the region was current within 30 s in 1 of 3 runs, against 2 of 2 beside them with the earlier rule.
- **Test:** `TestBriefDelayOfRemoteReadsLimitsNoReads`. The script passed afterwards. `TestLateRemoteReadsYieldTheLinkToTheStream` now allows for the later start.
