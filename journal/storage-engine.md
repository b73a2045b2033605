# The store's write path

**Problem.** Every source member, replica and view builder applies up to 130 k rows/s, and must keep a
change log across restarts. With Pebble's own write-ahead log, each change is written to two logs.

**Choice.** The change log is the write-ahead log. Each flush sets a position key; recovery replays
the log from the flushed position, and a file is trimmed only below that position.

## Measurements with Pebble's memtable
`BenchmarkApply`, 2 M rows, 3 M uniform overwrites of 100 B, `GOMAXPROCS=4`. The variants ran at the same
time on a busy machine (load 12-20), once each, so differences under about 15% mean nothing. The base has
32 MiB memtables and an L0 threshold of 4.

| One change from the base | k rows/s | k rows/CPU s | longest call, ms | compaction rewrites per row |
| --- | --- | --- | --- | --- |
| none | 174 | 108 | 42 | 1.3 |
| Pebble's WAL on as well (the plain design) | 137 | 88 | 471 | 1.6 |
| sort each batch | 159 | 107 | 45 | 1.2 |
| 16 MiB memtable | 193 | 105 | 59 | 2.0 |
| 8 MiB memtable | 205 | 100 | 146 | 2.7 |
| L0 threshold 8 | 174 | 119 | 35 | 1.0 |
| BytesPerSync 64 MiB | 180 | 105 | 43 | 1.7 |
| no cgo | 166 | 111 | 177 | 1.0 |

Chosen: no Pebble WAL, 16 MiB, threshold 8. On a quieter machine that gives 330-344 k rows/s and 148-156 k
rows/CPU s (three runs); that is not comparable with the table.

With 1 KB values (1 M rows, 1.5 M writes, three variants sharing the disk, one run): base 79 k rows/s,
longest call 845 ms; value separation above 512 B 69 k, 1,840 ms; threshold 8 with a 1 GiB base level 79 k,
835 ms. An earlier, longer run of the base (2 M rows, 4 M writes) gave 72 k and 520 ms. The final options
gave 166 k and 135 ms in one 9 s run, ending with 16 sorted runs, so compaction was falling behind:
**130 k rows/s of 1 KB is not shown to be sustainable.**

## Wrong guesses
- Sorting a batch should shorten skiplist searches. 260 random keys are too far apart for that.
- Value separation should cut rewrites of 1 KB values. It did not at this size (1.7 against 1.8).
- I expected Pebble to mark all damage as corruption. A table of the wrong size is a plain error, so any
  error of `pebble.Open` that the operating system did not report now counts as corruption.

## Full disk
Pebble retries a failed flush without delay and stalls writers uninterruptibly. So its stalls are off and
`waitForCompactions` replaces them; the first background error fails the store and closes Pebble. `Fatalf`
returns instead of exiting, and the file system then refuses to create or remove files. Pebble's marker
code still panics if a directory sync fails.

## A memtable of our own
At peak, inserting into Pebble's skiplist took 4.5 us a row on a source member, half of its apply time. Under a feed, flushes
of 14 MB made every store compact the same tables again and again. Large batches had also given a wrong answer (simulation.md).

The memtable is now a hash index over the segments, which the in-memory log retains anyway. An insertion touches one slot and compares
no key, because versions and colliding keys share a chain. A flush sorts only the last version of each key, and Pebble ingests the tables. The
files keep their format. Since every version stays readable, a read takes one index at its start and needs no second pass.

| | before | after |
| --- | --- | --- |
| `Store.ApplySegment` on a source member, calm peak, cores (one profile each) | 0.20 | 0.04 |
| `BenchmarkApply`, 8 M writes of 100 B, k rows per CPU second, with the later changes (alternating runs) | 161, 194, 158 | 380, 391, 430 |
| The same, compaction rewrites per row | 2.7, 1.9, 2.7 | 0.2, 0.5, 0.2 |
| Three source members and six replicas, calm peak, cores (one run each) | 3.49, 4.53 | 3.17, 3.68 |

Later changes, each with a profile under the feed but not timed alone:
- Compactions were then 31% of a replica. With a base level of 512 MiB, 250 MB of rows and their level 0 need two levels, and the disk took
  about 1.5 rewrites a row where one level should give 0.9. The base level is now 1 GiB, and level 0 is compacted at 6 to 8 sorted runs instead of 4 to 6.
  The disk's rate in a 30 s feed did not fall visibly: 1.0 to 1.4 GB/s before and after.
- A compaction read each 4 KiB block with its own system call. It now reads 64 KiB.
- The merge of a flush took 0.85 us a row in cache misses, so it prefetches 16 rows of each run.

Not adopted, from five `BenchmarkApply` processes at once on a busy machine (300 B values, one run, 175 to 228 k rows per CPU second):

| | CPU seconds of compactions |
| --- | --- |
| 4 KiB columnar blocks | 7.9 |
| row blocks | 9.1 |
| 16 KiB blocks, which every uncached read would pay for | 6.7 |

The costs: up to 64 MiB more of Go heap stays in use on an idle store. A scan or snapshot first sorts the unflushed changes, which
a snapshot does in steps of 32,768 so that its subscriber sees no silence. A writer at full speed waits for whole flushes, up to 470 ms.
