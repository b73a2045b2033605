# Partition loads timed out, were repeated, and kept the replicas' links saturated

- **Found by:** a model tester, area saturation.
- **How it showed:** fills used a third of the replicas' links. Once ten caches began to load partitions of 4 MB, 19 to 83% of the reads were fresh, and no load ever ended.
- **Cause:** a transfer had 4 s in all. Its reply was still sent, and the load was repeated at a second replica and every 5 s. A longer timeout alone would have failed under writes, because the window drops the changes after the transfer's index within about 5 s.
- **Fix:** a transfer ends only after 4 s without a byte, and then its connection is closed. The window keeps what an open load needs. The wait after a failure doubles from 5 s to 160 s. A sender refuses transfers while half of its reply memory is unsent.
  With that alone every load ended, but one period of 10 s was 76.5% fresh, because TCP filled the link's queue. So a cache also reads a transfer at half the rate after each 250 ms with a late fill. Every period was then 100% fresh (one run each).
  Starting no load while fills time out was rejected: on a replica that is short of processor time, the loads are what ends the fills.
- **Test:** `transfer_test.go` in `internal/role/cache`, and `TestFailedLoadsOfPartitionBackOff` in `internal/rowcache`.
- **Cost:** while fills are late for any reason, a transfer that lasts over 250 ms takes up to eight times as long. The window is longer during a slow transfer, within its limit.
