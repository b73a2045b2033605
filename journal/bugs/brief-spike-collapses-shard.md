# After a spike of 5 s, hedges and failovers kept a shard's hosts saturated

- **Found by:** an independent test (model-labelled).
- **How it showed:** 150 Go clients used 45% of the packet rate of a shard's six hosts, and read four times as much for 5 s. A minute later 17 to 30% of the reads were fresh.
- **Cause:** the budget of hedges refilled with time, by more attempts than a small client has reads, and a failover from a silent peer was free. No node reports a queue in the network.
- **Fix:** `RetryBudget` has a debt that only replies pay, for reads, fills and commits, dials back off, and a client limits its open reads behind a standing queue ([the design](../recovery-load.md)). The same script was 100.0% fresh from 10 s after the spike.
- **Test:** `TestSaturationOfNetworkEndsWithItsCause`, `TestLastingSaturationOfNetworkKeepsGoodput` and `TestLateHedgesOfInfrequentReaderArePaidForByReplies`.
- **Cost:** with three of four caches starved, the model's p99 rose from 434 to 553 ms. While a shard is congested, some reads are refused as `overloaded` that would have been late. Each read has one or two more atomic additions.
