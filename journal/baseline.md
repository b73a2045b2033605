# The baseline, v0.1.0

Later versions are measured against the tag `v0.1.0`, commit `54cf656309d8d88459d50b5687bbd76cb35b1f74`: the first in which the four
read paths worked end to end. It was tagged before any tuning of the whole system.

Measured on a shared virtual machine with 32 AMD EPYC cores, on the default 18 nodes with `--round-trips 30ms,60ms,80ms`:

| run | result |
| --- | --- |
| `load --keys 1000000 --read-rate 21000 --write-rate 10000 --duration 60s` | 210,429 keys/s, 9,993 writes/s, 100% fresh, no escalation, no violation; p50 0.92 ms, p99 6.98 ms |
| Every source killed for 20 s | Order status refused from 2 s and prices from 5 s (oldest fresh answers: 1.90 s and 4.89 s). Stock and recommendations stayed fresh. |
| Every source killed for 37 s | Stock labeled from 30 s, and recommendations fresh. |
| `load --write-rate 0 --duration 65s` | 100% fresh; the largest age was 341 ms. |

Two weaknesses were known. In the second after the sources came back, about three quarters of the reads that followed the
session's own write were refused, on every path. And without region delay, on a busy machine, 1 M keys/s offered gave 836,000 keys/s with 84% fresh.

The first end-to-end test of the command line found that `get` without `--budget` passed a budget of zero, which the client reads as the
tightest one. Every package's own tests had passed.
