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
