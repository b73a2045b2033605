# Speed of the whole mix

**Problem.** Offered 1 M keys/s and 30 k writes/s on 1 M keys, with caches of a quarter of the data, the first
version answered 578 k keys/s, 59% fresh, at a p99 of 3 s. All 18 nodes and the generator share 32 virtual cores.

## The roofline is memory latency
A dependent load costs 130-200 ns within 64 MB and 500 ns within 1 GB, a cache line moves between cores in
130-260 ns, and the first touch of a page costs 2 us, or 14 us per 4 KiB when the host must supply it too. A
request wakes on another core with nothing cached, so its cost is the number of lines that it touches. No
function had more than 8% of a profile. 30% of the keys miss, so nearly every request of ten keys needs a fill.

At peak about 12 cores go to the 30 k writes/s alone (three view builders, three source members, six replicas
and six caches each apply all of them) and 11 to the reads.

## Four feedback loops
Each made a stall of 20 ms permanent. They were removed one after another, on a busy machine, one run each.

| loop | evidence | change | afterwards |
| --- | --- | --- | --- |
| Every waiting read and commit had a timer that fired each 20 ms. | Timers and channels took 4 of the client's 10 cores. | One timer per connection scans an array of calls. Denied hedges back off. | By itself, nothing: 568 k keys/s. |
| Three lost hedges ejected a cache, which sent every open commit again. | The source spent 1.0 of its 4.3 cores finding duplicates. | A commit moves only from a silent cache. A loss counts only if the winner was fast. | 400 k keys/s stable; before, 500 k collapsed. |
| A collection of the generator scanned and shrank 50,000 stacks, with 3 KB of garbage a read. | No progress for 300-500 ms, every 5 s, with half of the cores idle. | Workers are reused newest first and end when idle. `GetManyInto` allocates nothing. | 700 k keys/s stable. |
| Each arrival of a backlog started a worker, whose fresh pages cost 200 us. | 2.5 cores of page faults, 3 GB. | One arrival in four may start a worker. | 1 M keys/s stable on a quiet machine. |

## Single changes
One run each on a quiet machine, at peak, without delay between the regions. Runs differ by about 3 ms and
half a core, so only the first row is clear.

| change | read p99 | cores |
| --- | --- | --- |
| `GOMAXPROCS` of a node 12, then 3 (generator 32, then 12) | 77 ms, 9.9 ms; without pacing, a collapse and 13.8 ms | 23.2, 23.3 |
| requests sent at once, then held for up to 1 ms | 13.8 ms, 9.9 ms | 23.5, 23.3; the client's system time 1.6, 0.9 |
| ordinary socket calls, then raw ones | 9.7 ms, 9.9 ms | 24.1, 23.3 |

With the regions 30-80 ms apart, one run each: a `ReadPending` for each read gave p99 12.7 ms with 6.8 cores of
caches, and one `FillMissing` for the reads that arrive together 8.1 ms with 6.1. Twelve threads for the generator
(9.5 ms) and 64 MB of garbage for each cache (7.8 ms) changed nothing measurable.

The measured pacing was a fixed interval. That would cut a closed loop of 64 callers to 64 k calls/s, so the
rule that shipped holds requests only while twice as many are in flight.

## What failed
- **Huge pages for the Go heap** (`MADV_COLLAPSE` every second) collapsed the run: each collapse holds the
  address space's lock while the host supplies 2 MiB.
- **Value separation in Pebble**, to keep 1 KB values out of compactions. Pebble 2.1.7 panics on a damaged blob
  file (`TestCorruptionIsNeverServed`), so it was removed before it was timed.
- **Wrong guess: system calls.** They are a quarter of the time, and they shrink by themselves under load.
- **Wrong guess: Pebble stalls.** None occurred. But all six replicas compacted in the same second, at 4 cores,
  so write buffer size and compaction threshold now differ by directory. That gain was not timed alone.

## Headroom
- At 2 M keys/s, p99 was 11-13 ms for three seconds. Then a stall began an overload that did not end.
- One of four runs at peak, the first on a fresh virtual machine, was overloaded from its second second on. In such runs
  a cache's garbage collector took over a quarter of its time; its tuning has changed since.
- A single `Get` costs more client time than rueidis when eight cores share one connection. The guess, not
  profiled, is the connection's lock, which each call takes twice.
- The memtable's skiplist takes 1.2 cores over nine stores, 4 us a row. Sorted batches of a second's rows would
  avoid most of its misses, but every read would need an overlay. Not built.
- Aggregating views take 2 cores.
