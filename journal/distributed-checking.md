# Checking from many machines

## Problem
Two million requests a second for minutes are billions of answers, and the checker kept every write of one process in memory, at about
500 B and 20 µs a row. Merging histories needed a stated bound on the calendar clocks, which the skew fault breaks on purpose.

## Who checks what
| option | cost, on paper | verdict |
| --- | --- | --- |
| Copy all histories to one machine | 45 GB for one 200 s run | too slow |
| Every generator replays all writes | 30 GB and 20 CPU minutes each at 60 M keys | too large |
| Shuffle the answers by store | all 45 GB cross the network | not built |
| Each generator has its own stores | least | A key is then read in one region only, and a region caches a third of the data. |
| **Groups of generators share stores; the others send only index and times** | 3 times the own rows, and 24 B for each other commit | chosen |

A value depends only on its own store, while an age depends on every commit but on none of its rows. So the split loses no check.
On 60 generators of 3 cores, reading back and checking 2.33 billion answers took 32 s. With 10 M rows a group, on 2 cores, the check took
150 s, under a memory limit of 6.5 GB.

## Clocks
One reference clock would put 80 ms of uncertainty between two generators in the same rack, so every pair probes. Probes only before
and after the run would leave 0.2% of its length: 400 ms in 200 s. With one every 4 s, the mean width was 49 ms at round trips of 2 to 80 ms, and the
largest 167 ms, in a run with a 15 s partition and calendar clocks stepped by 300 ms both ways.

A peer's operation is widened once, to its earliest start and latest end on the local clock. No rule of the checker changed.

## Transport
Generators only publish immutable artifacts and fetch those of the others, and a fetch that waits is the barrier. A coordinator that
starts generators would have been a remote control that needs securing as one.

## Timelines
Percentiles do not add, so each second keeps its histograms, as pairs of distance and count. The library's own encoding compresses each
one, and a large run has half a million. That choice was made on paper.
