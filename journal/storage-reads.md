# The store's read path

**Problem.** Cache fills, version checks and view joins are point reads, and those of one batch must see one
index. The first version (commit 6149181) used one iterator per batch, at about 24 us a key.

## Pebble options
`BenchmarkRead`: 2 M rows of 100 B after 1 M overwrites, 10 uniform keys of one shop per request. The
variants ran at the same time on a busy machine (load 20), once each. Microseconds per key:

| One change from the base | iterator | `Get` |
| --- | --- | --- |
| none (4 KiB blocks, 128 MiB cache, 32 MiB memtable) | 23.9 | 17.4 |
| 2 KiB blocks | 20.9 | 16.2 |
| 256 KiB index blocks | 21.3 | 16.2 |
| the same, with row blocks instead of columnar | 21.2 | 17.4 |
| 8 MiB memtable | 15.9 | 14.0 |
| no read sampling | 21.9 | 17.6 |
| no cgo | 22.1 | 17.1 |
| 1 GiB block cache | 14.0 | 11.1 |

Wrong guess: one iterator per batch would amortize its setup. `Get` was faster in every variant, because it
stops at the first level that has the key. No option comes near a hash lookup.

## Choice
Keys are looked up one by one, in a row cache and then with `Get`. The writer stamps a stripe of key hashes
with each change's index before it commits. A read whose stripes are all at or below the position that it
started from saw that position; otherwise only the stamped keys are read again, from an iterator. The same
test guards fills. With the test disabled, `TestReadsAreAtomic` fails.

| Three runs, us per key | | | |
| --- | --- | --- | --- |
| raw Pebble `Get` | 11.7 | 11.7 | 12.8 |
| `ReadRows`, row cache misses | 14.4 | 13.9 | 15.5 |
| `ReadRows`, row cache hits | 1.3 | 1.0 | 1.4 |

The cost: a miss is about 20% slower than a raw `Get`, and the cache takes up to 256 MiB of Go heap per store.
It pays above a hit rate of about 20%. The hit rate under the Betterfield mix is not measured; a replica sees
only what its caches miss, so expect about the share of its rows that fits.

## The row cache on the caches' table
At peak the first row cache (a map and a ring under 32 locks) was mostly cold, because it admitted only rows that
had been read: replicas spent 1.4 cores in Pebble's `Get` and 0.4 in the cache itself. It is now an `entrytable`,
with lock-free and prefetched lookups outside the Go heap. It admits small written rows while it has unused
memory, and a fill whose keys are all cached is answered on the connection's goroutine. `Get` then took 0.7 cores
at 700 k keys/s, for large values and for first reads of absent keys. These were separate runs on a busy machine.

That table appends a row whose size changes. A feed of values from 20 B to 4 KB therefore pushed everything else out:
on 1 M rows, the hit share of uniform reads fell from 93% to 16% within 3 M changes, and the feed scenario refused half
of its reads after 15 s. Now a change overwrites its record, or removes it, and only rows of up to 256 bytes are
added back. The share was then 88-90% through 4.8 M changes. Dead records still accumulate, so after a much longer
feed the cache holds what was read, not everything. Compactions also take at most half of the scheduler's threads.

## Reads at a fixed index, and absent keys
With the hash memtable (storage-engine.md), the second pass and its iterator are gone: a key that changed meanwhile is
read from its version chain. The stripes remain for fills and for cached absences.

Pebble's `Get` still took 0.9 cores on six replicas at peak. By the mix's arithmetic about 60% of those calls were first reads of absent
keys, and `Get` does not use the filters of the bottom level. A Bloom filter of all keys in memory now answers them on the
connection's goroutine. The replicas went from 3.74 to 3.16 cores, in one run each, together with faster decoding of changes.
The filter has a fixed size and is never cleared. Past about 25 M distinct keys since the start it stops helping, and costs one overlapped
cache miss for each write.

Large written rows now get unused memory too ([run-to-completion.md](run-to-completion.md#single-changes)).

## Sorted reads and the disk
**Problem.** Point reads were 83% of a cold replica's time, and 35% only opened table iterators. The keys of a fill were also read one
after another, so a replica whose tables were not in the page cache took a disk latency for each.

`BenchmarkFill`: 2 M rows after 1 M overwrites, none in the row cache, tables in the page cache. Old and new ran side by side on a busy machine. Microseconds per key:

| Keys of one fill | `Get` for each | one iterator for all, one run | chosen |
| --- | --- | --- | --- |
| 4 of one shop | 11.1, 11.3 | 13.3 | 11.0 |
| 10 of one shop | 10.7, 11.0 | 15.4 | 9.9 |
| 256 of 32 shops | 10.3, 11.2 | 19.9 | 9.8, 10.2 |
| 512 of all rows | 10.2, 10.9 | | 10.6, 10.2 |
| 512 of 5,120 adjacent rows | 7.3, 7.2 | 5.4 | 5.0, 4.8 |
| 512 of 1,280 adjacent rows | 4.7, 4.6 | | 2.9, 3.0 |
| 10, all in the row cache | 0.22 | | 0.21 |

The wrong guess came back: one iterator for every fill. It seeks in every level, so it reads the old version's block too, and it starts Pebble's read-ahead.
Block reads were 74% of its time. It wins only where keys share blocks. So a fill's keys are sorted, and an iterator is used for 32 or more of one hash tag, until it reads over
3 KiB from files for each key. A first version measured all block bytes, which include a filter for each seek, and so never kept the iterator.

A fill in which two keys, and a quarter of all so far, took 80 us divides the rest among 16 goroutines. With a simulated 1 ms for each read, 100 keys take under 20 ms
(`TestDiskReadsOfOneFillOverlap`). That was not measured on a real cold disk. On a saturated core, stalls also trigger it, for no gain.

Not built: a reader that keeps each table open and goes level by level. It would save the third of a sparse read that opens tables.

## Disk reads and the scheduler
**Problem.** With its tables evicted from the page cache every 0.5 s, a replica still refused most reads, while the disk was idle.

I took 55,000 reads a second, from 128 goroutines with `O_DIRECT`, for the disk's limit. It was Go's: one scheduler thread reached 12,900, and 16 reached 97,800.
A goroutine in a blocking system call keeps its thread until the runtime's monitor notices.

A table's block is now read with `RWF_NOWAIT`, which starts the disk read and returns. The goroutine yields, and blocks only after the others have started theirs.
A cached block takes one system call as before. 32 callers of `ReadRows` with random keys, on two threads of a busy machine, one run:

| | keys/s | user time, us a key | system time |
| --- | --- | --- | --- |
| `pread` | 7,400 | 139 | 74 |
| **`RWF_NOWAIT`, a yield, then `pread`** | 19,900 | 68 | 30 |

[On real processes](../docs/evidence/performance.md#data-larger-than-memory) the fresh share at 10,000 requests/s rose from 31% to 100%.

What remains: a quarter of the time opens table iterators, and a fifth maintains the block cache. Beyond its capacity a replica starts fills just before their timeout,
so its goodput falls: on the busy machine 24% of 8,000 requests/s were fresh. Serving the newest fill first would probably keep it.
