# Writes that start while the caches are busy are refused for a second or two (open)

- **Found by:** a run of 821 nodes (model-labelled).
- **How it showed:** the writes stepped from 0 to 30,000/s. 7,360 of those in the second second and 296 in the third got `overloaded`. The cluster then sustained that rate.
- **Cause:** the [rate limit](../write-flow-control.md). The reads began in the same second, on cold caches and new connections: the caches' machines were 75% busy, against 38% four seconds later. A delay of over 5 ms lowers the limit, whatever has caused it. The usual rate protects steady writes from that, but after an idle period it is near zero. The large run did not record the limit, so there this is an inference.
- **Test:** `test/knownbugs/testdata/overload/write-step-on-busy-caches/run`, an expected failure. It had 845 to 859 of 1,600 writes refused in three runs, and its control none in three.

## On one machine
50 processes on 9 cores, with 30 caches, TLS, 300 clients and round trips of 30, 60 and 80 ms. One run each.

| step | refused writes |
| --- | --- |
| Writes from 20 to 15,000/s | 0 |
| Reads from 10 to 25,000/s on restarted caches, during 15,000 writes/s | 0 |
| Both steps at once | 5,662 in the third second, and 175 in the fourth |

In the last run a build logged the limit. The usual rate stopped at 0.23 MB/s, of 3.3 offered. Delays of 5 to 19 ms took the limit to its floor of 2 MiB/s
within 1.3 s. The delay ended 0.9 s later, and the limit needed another 0.5 s to reach the offered rate.

The first guesses were the credits and TCP's slow start. Neither is needed: the script has one member, on loopback.

## Why it is open
One fix was built and reverted. A leader whose usual rate was below 1 MiB/s measured it again for 1 s once the writes passed the floor.

| one run each | without | with |
| --- | --- | --- |
| The script: refused writes, of 1,600 | 875 | 0 |
| On virtual time, a step from idle to twice what the caches apply: their highest delay in the first 2 s | 0.29 s | 2.0 s |
| The same, in the ninth and tenth second | 0.03 s | 10 s, and growing |

It took the overload for the usual rate. The leader sees grown writes and a grown delay, as in an overload of writes, where the limit must fall at once to keep reads fresh. A later or slower fall trades
refused reads for refused writes. A fix needs caches to report how much of their delay the changes cause.
