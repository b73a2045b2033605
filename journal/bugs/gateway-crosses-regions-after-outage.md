# After an outage of the source, the far region needs over a second to become current (open)

- **Found by:** a run of 821 nodes (model-labelled).
- **How it showed:** after an outage of 20 s, with the replicas 60 s behind, the writers' backlog committed at up to 82,000/s. Reads were 80%, 94.6% and 99.93% fresh in the three seconds from 0.6 s after the election. After about 2.7 s the far region's gateways were current, but its builders and 139 of its 200 caches were not. Its member had been current within about a second.
- **Cause, on one machine:** the far member becomes current 0.2 to 0.6 s after the first, because the backlog crosses its new Raft connection. The region's first gateway has by then subscribed in another region. It pays for a second new connection and for the backlog, and seldom returns before it has caught up. The second gateway can follow it.
- **Not shown:** the large run did not log its gateways' upstreams, and its delay was twice the longest here. Its `no_token` refusals were not examined, nor why its near gateways were still old 0.7 s after the election.
- **Test:** `test/knownbugs/testdata/failover/gateway-crosses-regions-after-outage/run`, an expected failure.

## Measurements
That script's 13 nodes on four cores, with TLS and the kernel's TCP over round trips of 30, 60 and 80 ms. The times are seconds from the first member's watermark.

| case | outages | far member | far cache | cache over 1 s |
| --- | --- | --- | --- | --- |
| 50 writes/s | 6 | 0.05 to 0.21 | 0.16 to 0.60 | 0 |
| 8,000 writes/s | 13 | 0.17 to 0.64 | 0.27 to 1.24 | 4 |
| 20,000 writes/s, on six cores | 6 | 0.04 to 0.66 | 0.75 to 1.27 | 3 |
| 8,000 writes/s, and a gateway waits one lag threshold for its region's member | 7 | 0.03 to 0.80 | 0.25 to 1.42 | 4 |

At 8,000 writes/s the first gateway followed another region in 12 of the 13 outages. Where the second one subscribed to its own member, it was usually current first, by up to 0.5 s.
`cluster up --round-trips` delays bytes without a slow start. With 50 nodes and 15,000 writes/s, its far caches took 1.0 to 1.2 s in one outage.

## What failed
The last row restored the wait that [outage-recovery](../outage-recovery.md) had removed. The member often needed longer than the wait, so the gateway crossed anyway, and later. It was discarded.

A later build returned to a young local upstream during a catch-up from another region. In 14 outages each, the far cache took 0.54 to 1.39 s with it (median 1.03), and 0.26 to 1.25 s without (median 0.86).
The return needs the member to be young for 150 ms, and by then the remote stream has usually almost caught up. It was discarded.

Not tried: pacing a new leader's first second of writes.
