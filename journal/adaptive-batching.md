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
