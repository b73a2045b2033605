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
A client finds a standby connection to a rebooted host after up to 60 s. A read on it before that gets a reset, and fails over.
By arithmetic, the probes of a cache fall from 535 to 100 a second.

**An idle connection of a client** had three goroutines: its first ping started a flusher. A ping is now written directly. The handshake also ran on the goroutine that keeps the connection,
and left it a large stack. It now has its own.
With 3,000 TLS connections, the heap and stacks of each fell from 27.3 KB to 22.4 with the first change, and to 18.3 with both.
In three alternating runs, its share of a garbage collection fell from 28, 38 and 21 µs to 15, 27 and 15.

## What the delayed acknowledgement does not cost
- **Large replies.** Infrequent reads of 500 B to 500 KB took as long as before, and none over 20 ms, with packets of 1,500 and 60,000 bytes, and with BBR and Reno. That was on loopback.
- **Recovery.** A shard at 45% of its hosts' packet rate got four times its reads for 5 s, as in [recovery-load](recovery-load.md). The runs alternated.

| fresh reads, % | during the spike | the next 5 s | the 5 s after those |
| --- | --- | --- | --- |
| Before | 63, 61, 60 | 37, 35, 38 | 99.6, 98.9, 99.1 |
| After | 74, 64, 66 | 37, 31, 37 | 99.2, 98.8, 99.2 |

The scenarios `region-down` and `cache-loss` met their targets at `--scale 0.02`.

## What failed, or was not built
**Fewer dials during an overload.** A stall on real machines made clients without standby connections dial 5,400 times a second. Here 1,350 clients ran for 3 s, and then the caches of one region were starved for 4 s.

| dials to other regions | their number | fresh reads of the 13 s |
| --- | --- | --- |
| Unchanged | 2,600, 2,600 | 99.3%, 99.5% |
| A route dials a second region only once the first has no capacity | 2,800, 2,200 | 98.8%, 99.4% |
| None for diverted or shed reads | 19, 600 | 91.4%, 93.4% |

So those dials are worth their cost. They end once the standby connections are open, 90 s after a client's start.

**Cheaper handshakes.** One takes a cache 0.8 ms in a burst and 1.2 ms alone, a client 1.0 to 1.7 ms, and 15 packets. In a burst, the key exchange is 29% of the cache's time, and the rest is flat.
Resumption repeats the key exchange. A goroutine of its own for the cache's handshake left its stacks at 8.5 KB a connection.

**One standby region for each route** would halve those connections. But 2,000 idle ones raised a cache only from 52.6 to 54.5 µs a request, and its p99 from 3.4 to 6.6 ms, in one run.
After the loss of its region, a client would then have no target for a hedge.

**Fewer pings and hedges.** Ten caches were stopped at random for 5 to 50% of the time, typically for 6 ms. 4% of the reads were hedged, 3% caused a ping, and the missed keys rose from 6.1 to 8.6%.
Without standby connections, the diversion to siblings also grew to 5% of the reads within 35 s, and the misses to 9.9%. A later ping would save under 0.1 packets, and delay the detection of a failure.

**Liveness** takes about 1.4 ms of computing a second in a region of 200 caches, by the profile of its test. With fewer neighbors or reports, a report would not cross the region within its timeout.

## What stands in the way
- **The third packet.** Linux limits the delay of an acknowledgement to 40 ms, or the round trip, and no option raises that. With 300 ms between requests, only datagrams avoid it.
  They would need their own encryption, retransmission, congestion control and port. An echo server in C with 1,000 clients and 3,300 requests a second took 17.4 to 18.3 µs a request over UDP, and 17.9 to 20.4 over TCP.
- **The number of caches.** A client must use every cache, because each holds other slots. Any cache of a shard can answer, but would then need the memory of all ten.
  One cache on three cores, in place of three, has three times the rate on a connection. These are single runs at 3,300 requests a second:

| requests a second on a connection | 3.3 | 10 | 33 | 100 |
| --- | --- | --- | --- | --- |
| Packets a request | 3.14 | 2.92 | 2.49 | 2.27 |
| The cache's µs a request | 46.4 | 45.6 | 42.8 | 40.2 |
