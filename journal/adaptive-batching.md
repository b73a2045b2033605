# Batching that adapts

**Problem.** A fleet with expensive packets needed `BatchDelay` of 8 ms. The default held requests only above eight open calls on one connection,
which a client of many caches seldom has, and for 0.5 ms at most.

**Design.** One pacer for all of a client's connections holds requests for 32 times the measured duration of the write calls that follow, up to 8 ms. A hold
ends early at a third of the recent peak of open calls. Nothing is held up to eight open calls, or if the last write is that long ago.

Ten caches on loopback, the Betterfield mix, three alternating runs on a machine at a load average of 50 to 100.

| load | hold | client packets a request | cache µs a request | p50, ms |
| --- | --- | --- | --- | --- |
| 15,000 requests/s, spare CPU | none | 0.89-0.96 | 141-177 | 0.6-0.8 |
| | adaptive | 0.22-0.36 | 137-159 | 1.8-2.8 |
| | always 8 ms | 0.08 | 83-101 | 6.2-7.0 |
| 35,000 requests/s, nodes on three cores | adaptive | 0.03-0.04 | 37-42 | 20-29 |
| | adaptive, plus the caches' latency | 0.02-0.04 | 36-41 | 15-103 |
| | always 8 ms | 0.01-0.02 | 34-37 | 29-99 |

With spare CPU the client spends it on latency. Without, the caches' cost comes within about a tenth of that with the fixed delay. Adding the caches' latency
to the hold gained nothing, and was dropped. Loopback packets are cheap, so this does not show the fleet's figure.

A read that has its connection to itself is written by its caller, without waking the flusher. At 1,000 requests/s the generator took 245 to 269 µs
a request in place of 279 to 338. All TLS records that have arrived now form one group of calls; that was not timed.

The factor is now 20 ([run-to-completion.md](run-to-completion.md#the-clients-hold)).

## Dropping the hold
**Problem.** The hold is most of a busy client's latency. Caches now hold complete partitions, so it might have stopped paying.

It has not. Both variants ran side by side on 16 cores each, three times. Latency is that of the call, without the generator's lateness.

| load | hold | p50, ms | p99, ms | cores of the loaded caches | of the generator | fresh requests/s per server core |
| --- | --- | --- | --- | --- | --- | --- |
| One client, 60,000 reads/s and 900 writes/s | yes | 1.20, 1.09, 1.04 | 3.6, 3.3, 3.0 | 0.66, 0.61, 0.58 | 1.6, 1.5, 1.4 | 49,000, 51,400, 56,100 |
| | no | 0.30, 0.29, 0.25 | 2.0, 1.6, 1.2 | 1.19, 1.15, 1.10 | 2.8, 2.6, 2.4 | 33,200, 35,300, 37,600 |
| `scripts/measure-mix FRESHPATH 100000 30000` | yes | 2.24, 1.98, 1.96 | 7.3, 6.9, 6.7 | 2.33, 2.17, 2.06 | 3.9, 3.6, 3.6 | 19,800, 21,000, 23,900 |
| | no | 0.73, 0.72, 0.43 | 7.9, 18.1, 4.4 | 3.38, 3.45, 3.52 | 6.0, 6.1, 5.9 | 15,800, 16,200, 17,200 |

A cache's time is now mostly packets, and 17,000 requests/s on a connection leave about two to share one within 0.1 ms. No rule can give both figures,
because both loads are the same to the client. The hold stays the default, and `Options.SendImmediately` (`load --send-immediately`) omits it.

These lost. They ran with two cores for one region's nodes and two for the generator, on a busy machine, twice each at 33,000 reads/s:

| variant | millicores of the caches | call p50, ms |
| --- | --- | --- |
| The hold | 575, 519 | 0.99, 0.76 |
| None | 686, 666 | 0.33, 0.27 |
| Hold only until the connection's next reply, as Nagle's algorithm does | 654, 653 | 0.87, 0.48 |
| At most 250 µs, checked by each request, because an idle Go process rounds a timer up to 1 ms | 630, 572 | 0.86, 0.63 |

No hold unless it would collect two requests at the recent rate changed nothing measurable at 3,000 or 6,000 reads/s, and was removed.
At 6,000 reads/s the hold still saves the caches 7 to 13%.
