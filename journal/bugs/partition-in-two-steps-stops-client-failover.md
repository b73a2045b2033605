# A partition in two steps stops the failover of Go clients for 10 s (open)

- **Found by:** a model-labelled test of a7a670de. It is a regression: b923b30d answers every read.
- **Promise:** the Go client avoids stale caches and fails over to other regions (K3).
- **Trigger:** a region loses its streams, and at least 2 s later its caches lose the other regions too. Its clients still reach those. A step of 1 s did not show it.
- **Effect:** every read gets the final refusal `no_token` from about 1 s to 10 s after the partition.
- **Repeats:** 4 of 4 runs. Script: `overload/partition-in-two-steps-stops-client-failover`.
- **Cause:** delegations that time out within `maxOnsetSilence` count as congestion. `applyPolicy` then replaces every retryable refusal with `no_token`, also that of an admitted read, until `maxPeerSilence`.
- **Suggested fix:** require a late answer, and not only timeouts, before the share falls. Or leave the refusals retryable while no remote peer replies. Both need a run of `overload/remote-reads-keep-region-stale`.
