# Faults on real machines

One machine cannot lose power, and its processes share a clock and a kernel. This run covers what that leaves out.

## Setup
21 virtual machines, on the code of 2027-01-07 before TLS: 5 source members (2, 2 and 1 by region), 6 replicas, 3 view builders
and 6 caches with one or two cores each, and one load machine with eight. Regions were 30, 60 and 80 ms apart. Traffic went through tunnels,
so a read in the region took about 6 ms. The load machine reached every region without delay and kept the only history, so the checker
allowed no clock uncertainty.

```sh
# max_rate 2000, max_memory 16MiB
freshpath load --address R1,R2,R3 --source-address ... --keys 300000 --read-rate 8000 --write-rate 2400 --duration 340s --seed 2
```

A power loss dropped unsynced writes, and the memory-backed evidence was deleted before each restart, as a reboot would.

## Result
No violation in 25.7 M answers and 744,676 commits. All 300,104 keys were read back. Escalations peaked at exactly the cap.

| fault | effect on reads |
| --- | --- |
| Wall clocks stepped by an hour (sources, caches) and 300 ms (replicas), both ways | none |
| Power loss on one source member, twice | none |
| Power loss on all five for 20 s | Orders refused after 2 s and prices after 5 s; stock and recommendations fresh. All fresh about 2 s after the restart. |
| Region r1 partitioned for 15 s | One second after the heal, 1% of order reads were refused. Writes stopped for about a second at each end. |
| Region r2 partitioned one way; replicas cut off from the source; a cache and a replica cut off from everything | none |
| Power loss on all of r2 | none |
| Power loss on every replica for 8 s | Misses had only the capped source: 14% to 79% of requests fresh, by path. |
| Power loss on all 20 machines | All fresh 7 s after the restart. |

## What it showed that one machine had not
After the power loss on all machines, a cache's stream stood about 96,000 indexes (40 s of writes) behind for two seconds. The likely cause
is that replicas do not sync every change and so came back that far behind. Reads that waited for the catch-up took up to 5 s.

## Slow cache machines
With clients routed by store, 827 nodes at 488ac7a were 100% fresh at 1.32 M requests/s and 99.87% at 1.92 M. At 35b23f3, on other machines and with the caches on three of four cores, they were 99.1% and 98.5% (at 2.03 M).
About a fifth of the generators had a p99 above 400 ms at times. Unrouted clients improved, from 610,000 to 810,000 at 100%. A run of 880b63d on the same machines produced no figures within two minutes, so the
two commits are not compared. The suspects are in the client: a deferring cache is no longer ejected, and a congested connection refuses a read that another region could answer.

On 101 nodes, with all four cores of a cache machine given to its caches, the tunnel was starved: 94% fresh at 240,000 requests/s. With the caches on three of five cores, and a later admission rule, it was 100% at 270,000 and 98.6% at 440,000.
But at 264,000 for seven minutes, one region was congested for most of the second half. Afterwards a cache machine there had TCP round trips of 55 ms, 50 Mbit/s on each connection, and 2 MB in a send queue.

Two more runs at 182,000 requests/s, on 35b23f3, are not usable as a whole. In the first, the load started 73 s after the schedule of the faults; the checker found no violation in 750 million answers. The second started 4 s late, and lost a
generator's machine and so its verdict. On the other five generators it was 100% fresh with replicas 8 and 60 s behind, at a p99 of 23 and 22 ms against 22 ms in calm, and no gateway fault caused a refusal.
From 1 to 2 s after the first watermark, the three runs were 100%, 100% and 98.6% fresh.
