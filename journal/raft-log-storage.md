# Storage of the Raft log

## Problem
Every commit waits for one durable append. The log is written once, read rarely and deleted from the front.

## Options
`go test -run xxx -bench DurableAppend ./internal/store/consensus/raftlog`, one synced entry of random bytes,
three alternating runs on a shared 32-core AMD EPYC machine under other load:

| Entry | Segment files | Pebble (16 MiB memtable, otherwise defaults) |
| --- | --- | --- |
| 1 KiB | 357, 266, 290 µs | 369, 249, 283 µs |
| 64 KiB | 422, 478, 493 µs | 516, 628, 637 µs |
| 1 MiB | 2.2, 2.0, 2.0 ms | 4.0, 3.5, 3.7 ms |

## Choice
Segment files, which I wrote first and measured afterwards. They tie on small entries and are 1.2 to 1.9
times faster on batches. They also allow one record per fsync, so a torn record can be told from corruption,
and a record's checksum can serve as restart evidence.

A change of only the commit index is not synced; the next record carries it. A sole voter therefore refuses
read indexes until it has applied an entry of its term: raft v3.7.0 skips that check for a single voter.

## Padding
A sync after an append also writes the file's metadata. So up to 256 KiB of zeros now follow a small frame, and the next frames overwrite them. The
parser already took such a tail for a torn record. Three alternating runs, on ext4 without a journal:

| Entry | append | padded |
| --- | --- | --- |
| 1 KiB | 291, 228, 238 µs | 190, 215, 187 µs |
| 64 KiB, which is not padded | 852, 312, 355 µs | 357, 487, 439 µs |

Not tried: recycling segment files, which would also cover large frames, but only after the first 320 MiB of log.
