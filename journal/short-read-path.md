# One short path from socket to reply

## Problem
With 500 TLS clients, each request has a packet to itself, and finds its connection out of the processor's cache. At 1a07d86e a request made two
`recvmsg` calls and a `ppoll`, and passed through four buffers of its connection: two of `crypto/tls`, the reader's and the output. With two
scheduler threads, each burst of requests also woke the second one. Each connection had three goroutines, and at least 32 KiB of buffers while idle.

## Method
The machine was busy, and two runs of one binary in turn differed by 20%. So both versions ran *at the same time* on the same four cores, each as a cluster of
one cache with all 5,000 keys resident, under 5,000 requests/s of the mix from 500 TLS clients. Two copies of one binary then differed by 1%. Times are the
cache's whole CPU time for each request, in three to five windows of 2 s, and are comparable only within a row.

## Roofline
A server in C that answers 260 B with 1,400 constant bytes, on 500 connections without TLS, took 14.4 to 15.3 µs beside the last row below. That is already a sixth of
1a07d86e's time, and its client is lighter than the Go client. With the lookups (8 µs) and AES-GCM (2 µs) the bound is about 25 µs, so a quarter, 21 µs, is out of reach on these cores.

## Changes
| change | before, µs | after, µs | threads |
| --- | --- | --- | --- |
| Calls are served inside the poller's callback, from shared buffers, without the empty read. Records are opened and sealed in those buffers. The connection's objects are prefetched during `recvmsg`. | 64.0-67.8 | 52.9-55.9 | 1 |
| Event loops | 69.6-72.2 | 62.3-64.9 | 2 |
| Event loops, with the prefetch of the last change | 36.8-44.7 | 33.5-38.5 | 1 |
| Requests that arrived before the last heartbeat poll share it: 0.41 polls a request instead of 1, and 0.04 for saturated GETs | 56.8-59.9 | 56.6-59.8 | 2 |
| The loop prefetches the connection's objects, before the callback follows their pointers | 48.7-50.6 | 47.5-51.6 | 2 |
| 1a07d86e against all of these, and the other changes up to 48db6f8f, which include complete partitions and a lower idle cost | 82.1-91.4 | 53.3-55.2 | 2 |

The parts of the first row were built together. By the profiles, TLS fell from 11% of the time to 4%.
The shared poll shows no gain here. It was kept for GET, where `ppoll` was 3.5% of the profile.

**The empty read.** A read with `TCP_INQ` says whether input or a FIN remains. A reset that arrives with the last input shows in neither, so the empty read is omitted only where
a reply follows, whose write finds the reset, or where a caller awaits nothing.

**Records.** `KeyLogWriter` yields the traffic secrets. The handshake gets its input record by record, so it takes none that follows. A server seals its session ticket with the
first data key, so the sequence number continues after the records that open under that key. TLS 1.2, ChaCha20, FIPS mode and clients with a session cache stay with `crypto/tls`.
The kernel here has no TLS module.

**Loops.** The [earlier loops](event-loop.md) were always one for each processor, served only the Redis protocol, and were judged saturated. These run the callback of
`RawConn.Read`, so the protocols have one path with or without them. They use one loop until it is 75% busy, because a second one costs the wakeup that the loop saves. A socket has to leave the
runtime's poller, which would otherwise get each event too, so it is duplicated, and needs a `net.Conn` of its own. That is the cost that removed the earlier loops.
A slow callback still delays the other connections of its loop once, before its connection moves to its goroutine. The only busy connection stays ([mix-goodput.md](mix-goodput.md)).

## The Redis protocol
Two server cores, 64 closed-loop connections from two generators in C, 200,000 keys of 100 B. Thousand requests/s, the median and quartiles of 15 alternating runs of 0.25 s:

| read | memcached 1.6.18 | 1a07d86e | 48db6f8f |
| --- | --- | --- | --- |
| GET | 157 (147-208) | 111 (98-139) | 120 (97-138) |
| MGET 10 | 84 (77-88) | 87 (70-91) | 93 (74-100) |

The gain is within the noise, and another series had GET at 0.67 of memcached. `sendto`, `recvmsg` and `epoll` are 69% of a GET, and the kernel's functions in memcached's profile are the same. The rest is flat, with 3% for
seven clock readings. Four server cores, and the loops on more than two, were not measured.

At twice its capacity, a cache on one core answered 70 and 93 thousand pipelined MGETs a second with loops, and 75 and 100 thousand without. Its capacity, and so the offered load, was higher with them.

## Not kept, or not built
- **Huge pages for the Go heap**, forced with `MADV_COLLAPSE`, gained 4%. They raise the resident memory, which a cache bounds. The text already had them.
- **One scheduler thread** instead of two gained 8% before the loops.
- **Sleeping to gather requests.** The generator's timer already sends them in bursts, so it was not measured. It would add its delay to every read.
- **A loop that blocks in its own `epoll_wait`** would save two of the three `epoll` calls of a wakeup. With one scheduler thread it would keep the timers and streams waiting for the runtime's monitor.
- **One clock call for each reading**, of the wall clock alone. A step backward would then pass as elapsed time.

## Headroom
| part of a request | share |
| --- | --- |
| `sendto`, with the client's receive path and wakeup | 31% |
| Lookups and computed rows | 15% |
| Polling, the scheduler and the loop | 17% |
| `wire` and `readserver`, mostly cache misses | 20% |
| `recvmsg` | 5% |
| TLS | 4% |
