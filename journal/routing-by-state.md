# Routing by measured state

**Problem.** With both caches of a shard at a third of their speed, a quarter of their reads were refused while two regions were idle. An overload refused every path
alike. A slow gateway made clients eject healthy caches. And 500 TLS clients that started together opened about 14,000 connections.

Figures marked *model* are from `capacity_test.go` and `diversion_test.go`: the real client, protocol and admission on virtual time. The others are from real processes on four
cores of a busy machine, one run each. This replaces the 5 s without hedges after a refusal, and the client's inference from deferred replies, of [client-routing.md](client-routing.md).

## Who computes the share that moves
| option | result |
| --- | --- |
| Each client integrates the delay that it sees, as the prototype did | Rejected on paper. One of thousands of clients gets a few replies a second from a cache. |
| Go to the lowest sum of round trip and reported delay | Rejected on paper. The local queue then settles at the remote round trip, and the p99 above it. |
| The node runs the loop, and reports the share that it asks callers to move | Chosen. One reply gives a client the whole state, and a healthy node sends no extra byte. |

Two caches with 15% of a core each, at 16,000 reads/s from a client that pays 30 ms to the next region: 43.9% fresh at a p99 of 967 ms before, and 100% at 36 ms after.

Eight Redis clients whose cache forwarded to such a shard had 751 errors in 2,617 reads before, and none in 2,436 after, at a p99 of 38 ms.

| step (model, two regions, all load in one) | goodput at 1.6 and 2.4 times a region's capacity |
| --- | --- |
| A node that asks to move half of its own reads gets none of another's | 1.48 and 1.03. The other region was overloaded and idle in turns, for seconds each. With 500 real clients, 19% of the reads were fresh. |
| It gets the difference of the two shares, and recovers by an eighth an interval while it serves much less than it did with a queue | 1.60 and 1.85 |

That raised the p99 at a third of the speed from 34 to 52 ms. Counting a sibling's share twice, since it lacks the keys, and refunding a hedge that wins against a node with an
excess, brought it back to 35 ms. The two were not measured apart. The refund is what serves the backlog of the first half second.

The comparison of latencies with the sibling stays. It finds a cache or a disk that is slow without a queue. Without its faster step for a node that reports an excess, the
p99 of one slow cache in ten was 4.7 to 5.9 ms instead of 4.5 to 4.7 (model).

## Which paths are shed
| option | result (model, four paths in equal shares, twice the capacity) |
| --- | --- |
| Protect the ranks that fit in seven eighths of the served reads | The tightest path had 86%, and the p99 was 2.3 s. Reads in sockets are not counted, so any set seemed to fit. |
| Also pause the deferred reads while protected ones are late | 95 to 100%, with a p99 of up to 1.2 s. |
| One queue of deferred reads for each rank. The first rank that starves is the marginal one, and the delay of the protected ranks moves it afterwards. | Chosen: 100%, at a goodput of 99% and a p99 of 30 to 42 ms after 2 s. In those 2 s it is 150 to 180 ms. |

- **Misses before hits** at first took a quarter of the goodput (model), because a refused miss has already cost its lookup. It is now limited to one read in 32.
- **A refusal of a small client costs the cache most of an answer.** So a client refuses three reads itself for each that the cache has shed. With 300 clients at three times the capacity,
  this and the ranks together gave 14,200 reads/s instead of 10,500, and order status 100% instead of 31%. Where a refusal is free, as in the model, it and the shed misses cost 4 to 5%.
  Applied to every refusal, it prolonged them at 90% load.
- **A real read as the probe of an overloaded region** pays the round trip, and made the p99 63 ms (model, 300 clients). The probe is now a read without keys.

## Waits for a floor
A hedge wins before the loser's reply can say why it was late. So the client now reads the header of a late reply too, and one that reports such a wait excuses the node for four times as long.
Judging each loss only at the loser's reply was rejected on paper: a cache whose misses hang would be ejected up to 2 s later.

## Connections
A read that waited for a handshake was hedged, and the first hedge dialed every other region. `Dial` now connects to the region, one cache at a time.

| 500 TLS clients, ten caches in each region, 5,000 reads/s | connections | fresh in the first 10 s |
| --- | --- | --- |
| Before | 18,240 | 0.3% |
| After | 5,000 | 100% |

On saturated cores a stall of the client still made it dial the other regions, and the handshakes prolonged the stall. Such a dial now follows three timers that have fired on time.
A limit of concurrent dials in a process was rejected on paper: it would take half a minute to connect 500 clients over round trips of 60 ms.

A client of 20 reads/s asked for the routes once in 40 requests. It now does once in 400.

## What remains
- The first 2 s are not free of refusals if the other region has little to spare, or the caches have a tenth of their speed and the clients are many: 89 to 99% are then answered (model).
- `scenario overload-by-path`, with three regions on one core, misses its targets in the first 4 s: order status was 93.7% fresh over 15 s, and the answered p99 856 ms. Goodput was 20,000 to 32,000/s then,
  and about 39,000/s afterwards. Inferred: clients dial and hedge to regions whose state they do not know yet, and those defer the replies that would tell them. [The causes](overload-start.md) were found later.
- 3,000 TLS clients that all dial at the same instant, on the four cores that also run the cluster, time out in `Dial`. The generator dials 128 at a time. Six such processes opened 30,007 connections in 33 s, and no read failed.
- A handshake timeout of 10 s for every dial failed the simulation: a handshake whose node lost power delayed the next. It applies only in `Dial`.
