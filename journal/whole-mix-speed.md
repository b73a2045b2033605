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

## Three more feedback loops
Near capacity a stall still lowered the throughput for good: offered 1.7 M keys/s on 27 cores, the cluster answered 1.16 M at a p99 of
1.7 s. Its profile differed from a healthy one in three places, each of which made a late read cost more than a prompt one.

| loop | evidence | change |
| --- | --- | --- |
| A group of reads whose fill took over 10 ms split into one goroutine, batch and set of leases for each read. | `ReadPending` and the split took 23% of the caches' time, and next to none in health. | A read leaves its group only if it needs more than a fill. |
| Late reads and fills were hedged, and their nodes ejected, to nodes without those keys. | Hits fell from 78% to 73%, and the clients sent traffic to other regions. | Alarms are postponed while a peer is busy ([client-routing.md](client-routing.md)). |
| Each waiting read of the client held kilobytes of state, which a backlog pushed out of the processor's cache. | About 58 us a request in the generator, against 35. | [client-read-path.md](client-read-path.md) |

With all three, which were not timed apart, the same run answered 1.7 M keys/s, all fresh, at a p99 of 15.9 ms, and recovered from a second at
70 ms. At 2 M keys/s on a quiet machine of 32 cores, in alternating runs, the p99 was 1.65 s (a collapse), 9.2 and 6.9 ms before, and 7.1, 6.1
and 5.5 ms after. The collapsed run was the machine's first, and waited most for its host. The CPU time of the healthy runs did not change.

## Headroom
- Overload still lowers the throughput. Three of six later runs at 2.0 and 2.6 M keys/s, the three in which the host withheld most CPU time, fell
  to 1.5-1.9 M keys/s for 10 s or more. The generator then took 8-11 cores, more than in health, and the nodes fewer. Those runs were not profiled. The
  guess is the generator's goroutine for each waiting request, and the 800 ms before the client sheds.
- At 2 M keys/s the generator with its clients takes 7.3 cores, and the caches 7.5. System calls and futexes are over a quarter of the caches' time, because
  a fill passes through five goroutines.
- `MADV_HUGEPAGE` for the generator's heap: a pointer chase gained nothing consistent, and the first touch cost four times as much. Not built.
