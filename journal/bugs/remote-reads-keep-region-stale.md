# A lagging region's reads saturated its link, and it never caught up (narrowed)

- **Found by:** an independent test (model-labelled).
- **Trigger:** the link into r3 carries 1 MB/s and is 20% used. 20 Go clients in r3 read 600 values of 4 KB a second (2.4 MB/s, all local) on a path with `budget: 2s` and `policy: escalate`. The link drops every packet for 5 s.
- **How it showed:** the link was then offered 1.4 to 1.7 times its rate. The caches aged by about a second each second, and 3 to 7% of reads were fresh, for as long as it was measured (up to 50 s).
- **Cause:** past the budget, caches delegated and escalated, and clients retried in other regions. Those replies used about 80 connections, and left the stream less than the rate of writes. Repeated Raft probes and repeated crossings of streams took the rest.
- **Fix:** a cache whose remote reads are late, while its region falls behind, admits few of them, and its refusals are final ([design and figures](../recovery-load.md#reads-of-a-lagging-region)). Neither a probe nor a failed crossing is repeated at once.
- **Test:** `link_share_test.go` in `internal/role/cache`, `TestRepeatedProbeHasNoEntries` and `TestFailedCrossingIsNotRepeatedWhileRelayAwaitsLargeFrame`. Each shows one rule. They have no TCP, so none shows the collapse itself.
- **Cost:** until the region is current, about 97% of the reads past their budget are refused, also where the link could carry a third of them. A cache that mistakes slow remote caches for a congested link refuses such reads until its stream is current, or for up to 24 s after the last late ones.
- **Still open:** after the outage of 5 s, the region was current within 10 s in 4 of 4 runs. After one of 14 s it took about 18 s, and the link was half idle for 8 of them. On saturated cores that took about 30 s, and the region then fell behind again. Those figures precede [a later start of the limit](partition-in-two-steps-stops-client-failover.md), with which the outage of 5 s can still end in a collapse. The link then stays saturated although 96% of the reads are refused, so another sender remains.

## Discarding late escalation replies did not help
These runs used four cores and sampled the region every 2 s. After the outage, replies to expired escalations took about half of the link for 8 to 10 s.
They had been requested before the limit began, 2 to 6 s after the outage. A temporary build closed an escalation's connection once late replies had kept arriving for 460 ms.

| build | seconds until every cache was current |
| --- | --- |
| Unchanged | 11.6, 12.2, 13.5, 14.2, 15.6, 16.5, 21.3 |
| With the close | 13.9, 17.9, 18.1, 18.1, 20.3, 23.7 |

Other tests shared the cores in several runs of both. The change was reverted. Those replies ended about 3 s earlier, but clients, delegations and crossings took the freed bandwidth.
A new connection also looks healthy and takes further reads, while one that drains takes none.

The member received only 60 to 170 KB/s for the first 10 s or more, in some samples on a link that was a third idle. It needs 200 KB/s to hold its age.
BBR's reaction to the losses is a guess that was not tested. An earlier start of the limit was not tried again, because it has twice refused healthy reads.
