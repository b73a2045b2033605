# The packets of a request

## Problem
On [the whole fleet](full-fleet.md) a cache machine handled 11 TCP segments a request. A read needs a request and a reply.

## The count
`tcpdump` recorded a cluster of e6f21947 in a network namespace: three regions, and 1,000 clients of one region with 3.3 requests a second on each connection.
It had no TLS, so that each connection's handshake gave its service. The shard had 1,500 writes a second, and the standby connections were complete. The figures are for one cache, in and out together.

| kind | packets a second | a request |
| --- | --- | --- |
| Reads and their replies | 6,740 | 2.00 |
| The client's bare acknowledgement of each reply | 3,380 | 1.00 |
| Fills from replicas and builders | 600 | 0.18 |
| TCP keepalives of 2,000 standby connections: both ends probed every 15 s | 535 | 0.16 |
| Streams, of which a third were acknowledgements | 260 | 0.08 |
| Clients' commits and descriptions, and 5 pings and hedges | 240 | 0.07 |
| Liveness: 10 for each neighbor, and by arithmetic 14 neighbors among 200 caches | 140 | 0.04 |
| Commits to the gateway | 115 | 0.03 |
| Heartbeats and settings | 32 | 0.01 |
| All | 12,040 | 3.6 |

So there was no large unknown kind. Two shards on virtual machines, with twice the misses and while standby connections opened, had 10.8 segments a request: 4.0 of the product, and 6.8 of the machines' tunnels.

## Changes
**A request carries the acknowledgement of the previous reply, if it follows within 40 ms.** Linux delays an acknowledgement only on a connection that has just answered input, so it needed two such requests in a row.
A caller now sets `TCP_QUICKACK` to zero before each write that follows a gap. That takes about 1.5 µs, and the peer's retransmission timeout rises by the 40 ms.
Old and new ran side by side, twice, with TLS. The packets are those of the whole cluster.

| requests a second on a connection | packets a request | the cache's µs a request | the client's |
| --- | --- | --- | --- |
| 3.3 | 3.27 to 3.14 | 55.7, 57.5 to 52.0, 55.0 | 64.3, 64.4 to 63.6, 67.1 |
| 10 | 3.08 to 2.84 | 39.4, 41.3 to 38.6, 40.7 | 51.9, 53.8 to 51.0, 53.6 |

The times are within their noise.

**Keepalives of clients' connections** begin after 60 s on the client and 120 s on the cache, instead of 15 s. A cache releases the connections of a failed host after 255 s instead of 150.
A client finds a standby connection to a rebooted host after up to 60 s. A read on it before that gets a reset, and goes to the other region.

## What stands in the way
- **The third packet.** Linux limits the delay of an acknowledgement to 40 ms, or the round trip, and no option raises that. With 300 ms between requests, only datagrams avoid it.
  They would need their own encryption, retransmission, congestion control and port, and were not built.
- **The number of caches.** A client must use every cache, because each holds other slots. Any cache of a shard can answer, but would then need the memory of all ten.
  One cache on three cores, in place of three, has three times the rate on a connection.
