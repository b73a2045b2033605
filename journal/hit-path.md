# The hit path

## Problem
The first whole version served MGET 32 at 1.3 times the fastest peer's keys per CPU second, against a target
of 2. The profile was half kernel and half user code, the latter spread over thirty small functions.

## Roofline
A throwaway server read each request and sent a constant reply of 32 values of 100 B, on one core, with 64
connections. Thousand keys per CPU second, four alternating runs:

| I/O design | runs |
| --- | --- |
| a goroutine for each connection, without the read that only returns `EAGAIN` (the product's) | 3047, 2988, 2774, 2754 |
| the same, yielding between read and write, so that all reads come first | 2882, 2908, 2740, 3612 |
| the same as the first, with Reno instead of the host's BBR | 2867, 2872, 2548, 3263 |
| one epoll loop | 2957, 2964, 2852, 3760 |
| one epoll loop, all reads and then all writes | 3098, 3025, 2922, 3727 |
| io_uring: multishot receive, provided buffers, one system call for a round | 2958, 2771, 2681, 2111 |

A round trip costs about 11 µs in every design; the fourth run met a quiet moment on the host. The time is
in TCP and in waking the client, not in entering the kernel. So batching across connections and system calls
was dropped, against the expectation from the prototypes, whose epoll loop had gained 20%. Their goroutine
version still made the extra read. event-loop.md has the later attempt, which gained 3 to 7% in user code.

The roofline is therefore 2.9 M keys/s. Twice the fastest peer was expected to be 2 M, which would leave 150 ns
a key for all user code, including two dependent cache misses.

## Changes
Timings on the shared machine varied twofold between seconds, so small changes were judged by instructions
per key, counted with `valgrind --tool=cachegrind` on `BenchmarkHits` and a loop over `ReadResident`. Each
count includes the benchmark's own work: about 70 instructions in the front end and 200 in the cache.

| change | gain by itself |
| --- | --- |
| `Locate` passes each slot's position to the lookup; one loop instead of three calls; a table test of one word; no age arithmetic for each key | cache: 931 to 682 instructions |
| Prefetch instructions instead of loads whose results are discarded, with the above | `ReadResident` on 2 M keys: 159 to 129 ns a key. Without any prefetch of records: 469. |
| Runs of GET are parsed and answered in one loop each | pipelined GET: 1,327 to 576 instructions |
| A label for each path; one pass for checks, floors and counts; numbers from a table or by multiplication | MGET: 665 to 528; FMGET: 953 to 776 |
| An argument's header is checked in one word | MGET: 528 to 478 |
| The clock's system calls do not tell the scheduler | The runtime's monitor thread: 13% to 1.5% of the process's CPU time |

The last was measured on the busy machine, which makes it larger. No Go profile shows it, because the monitor is not a goroutine.
`/proc/PID/task/*/schedstat` did. The clock makes three system calls a millisecond. Whenever the monitor
caught one it handed the processor to another thread, and then polled every 20 µs before backing off again.

Together, on a quiet machine, in thousand keys per CPU second (median of three alternating runs):

| read, Zipf / uniform | before | after |
| --- | --- | --- |
| MGET 32 | 1,533 / 1,527 | 1,657 / 1,711 |
| GET pipelined by 32 | 1,307 / 1,411 | 1,703 / 1,636 |
| FMGET 32 | 1,355 / 1,569 | 1,511 / 1,738 |
| GET | 78 / 74 | 90 / 80 |
| MGET 1,000 (Zipf) | 4,089 | 6,112 |

The target for MGET was missed by far more than the busy machine had suggested. There the ratio was 1.6 to
2.1, because Redis reached about 1 M keys/s. On the quiet machine it reached 1.35 to 1.53 M while freshpath
gained nothing, and twice that is the roofline itself. What is left in freshpath is about 240 ns a key above
the roofline; the profile puts a third of the user time in memory stalls and spreads the rest evenly.

## What did not work, or was left
- **A sliding prefetch window.** Prefetching the record 4, 8, 12 or 16 keys ahead took 201, 181, 174 and
  173 ns a key; all 32 at once took 153. The work on one key is too short to hide a miss.
- **A cheaper hash.** XXH3 is 48 of about 900 instructions, and change proofs share it. Left.
- **Writing values straight into the reply.** It would save a copy and the items, an estimated 6% of the
  whole, for a second implementation of floors and labels. Left.
- **Huge pages** were already on for the table. The peers get them too in the benchmark.

## Other shapes
| problem | change |
| --- | --- |
| An HTTP batch of 32 spent most of its time in `encoding/json`, and left in two writes. | The reply is appended directly, plain keys are cut from the body, and the writes are joined: 219 to 551 thousand keys per CPU second. Other bodies still take `encoding/json`, and a fuzz test compares the two. |
| With 10,000 connections nearly every request was followed by a timer and an empty read, which look for an end of stream that arrived with data. | That check backs off from 250 ms to 8 s. Runs of 1 s on new connections cannot show a gain, and showed none (51 and 48 thousand); a longer run was not made. `TCP_INQ` would make it unnecessary, but needs `recvmsg` for every read. |

A single HTTP GET stayed at about a quarter of a Redis GET. The rest is net/http, which starts a goroutine and
makes extra reads for each request. Replacing its parser was not worth a second HTTP implementation.
Values of 1 MiB were copied twice in user space, a fifth of their time. http-speed.md and event-loop.md revisit both.

## After the redesign
Several rows had become slower than in 0b00a3f. Runs of a second could not separate the causes, so all servers ran side by side on one core, and a throwaway
generator in C, on two cores, took them in turn for 20 ms each, 40 to 120 times. There were 1 M keys and no writes. Gains are medians of the ratios of adjacent turns,
whose quartiles are about 5% on either side. Times are comparable only within a row.

| ns of CPU time for each key, Zipf | constant reply, in C | Valkey | 0b00a3f | freshpath |
| --- | --- | --- | --- | --- |
| GET, before the changes below | 10,600 | 14,400 | 13,500 | 16,500 |
| MGET 32, after them | 452 | 1,376 | 875 | 953 |
| MGET 1,000, after them | 27 | 794 | 135 | 141 |

`perf` divides freshpath's time before the changes:

| read | kernel | the table, mostly cache misses | clock | largest other parts |
| --- | --- | --- | --- | --- |
| GET | 81% | 3% | 2% | No function of ours has over 0.6%. |
| MGET 32 | 67% | 10% | 2% | The lookup's loop, the reply and the parser have about 2% each, and the intersection 1%. |
| MGET 1,000 | 27% | 28% | 0% | The reply has 7%, the parser with the items 6%, and the intersection 4%. |
| HTTP GET | 71% | 4% | 4% | fasthttp has under 2%. |
| GET of 1 MiB | 83% | 0% | 0% | The copy out of the table has 13%. |

So MGET 32 spends 300 ns a key in user code, and twice Valkey's rate would leave 50 ns for it, which is less than its two cache misses.
The wrong guess was the intersection: by itself it costs 5.5 ns a key. GET and batches of 32 lost 2 to 3 µs for each *request*, with the [event loops](event-loop.md#what-the-loops-were-worth).

| change | gain by itself: MGET 1,000, Zipf / uniform | MGET 32, uniform |
| --- | --- | --- |
| The alignment of one group makes two passes instead of three. | 0% / 2% | 1% |
| The slots after the home position are prefetched too, and two calls for each key are inlined. | 6% / 5% | 0% |
| The index grows by half, which saves 5 B a key at 2 M keys. | -1% / 0% | 1% |
| All records are prefetched in one loop, after the probes. | 1% / 0% | 1% |
| 64 lookups overlap instead of 32. | 4% / 1% | -1% |
| Not kept: each key prefetches the record 8, 16 or 32 keys ahead, over 256 keys. | -12% / -11% | -4% |

The last row was meant to hide the misses behind the work on other keys. Misses seem to overlap only when their instructions are close together.

### Large values
A Redis reply now sends a value of 64 KiB or more straight from the table. The reader pins its page until the write that does not block has returned, and copies
whatever the socket did not take. The writer moves a pinned record instead of overwriting it, and waits only to reuse its page. One lock for all
such readers was rejected on paper, because the stream would wait for them at every large write.

A GET of 1 MiB went from 519 to 416 µs, beside Valkey's 400. At 16 KiB the gain was 1 to 2%, hence the threshold. HTTP and the Go client still copy, because their writes can block.
