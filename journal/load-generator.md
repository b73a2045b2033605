# The load generator

## Problem
Open-loop load of up to 200,000 requests a second has to share 32 cores with the whole cluster.

## Cost per request
Keys are formatted into one string per request, Zipf ranks come from an alias table, and workers keep their stacks and buffers. Drawing,
recording and counting a read of 10 keys takes 2.1 µs and one allocation, so 2 M keys/s cost 0.4 cores. The whole process used 3 to 4 cores at
20,000 reads and 10,000 writes a second; the profile is mostly the client, system calls, scheduling and garbage collection.

## A goroutine for every waiting request collapses
The first version started a worker whenever none was idle, up to 131,072 reads. At 20,000 reads and 10,000 writes a second on 1 M keys, two
of three runs collapsed: the process grew to about 2 GB, collections took 2 s, reads took up to 50 s, and one run had 33% fresh. The third
stayed at 200 MB and was 100% fresh. Half of the cores were idle during a collapse, and the virtual machine showed 16 to 22% steal time. The guess was
that a stall starts goroutines, whose new memory is slow to touch, which prolongs the stall. The next section has a cause that was measured.

Now a stream has at most 250 ms of arrivals in flight (at least 2,048), with a bounded queue of 16-byte arrivals in front. Queueing counts
as latency. The next 60 s run had stalls of up to 0.8 s, recovered from each, and was 100% fresh. `GOGC=400` went in with the same commit,
because collection took 8 to 12% of the machine; the two were not measured apart.

The price: when one path's reads wait for seconds, they can occupy every worker and delay the other paths. The output then shows `dropped`.

## One context for all workers is one lock
The queue did not end the collapses: a later run at the same rates was 84% fresh, with the process on 4 of 32 cores. A profile of a
collapse had 38% in `runtime.selectgo`. Every call of the client selects on `ctx.Done()`, and all workers shared one context, so each
select locked the same channel. Now each worker has its own child context. At 100,000 reads and 30,000 writes a second for 5 s, one run each,
back to back on a shared machine:

| | keys/s | fresh | commits/s |
| --- | --- | --- | --- |
| shared context | 270,000 | 29% | 5,100 |
| context per worker | 965,000 | 97% | 28,700 |

A 15 s run with a recorded history reached 836,000 keys/s and 84% fresh, so that load is still past a limit, which [scenarios.md](scenarios.md) locates.

## The generator's own queue
While commits hung, a checkout waited up to 3 s for a write worker, and its read was charged with that wait: "refusals" of 3 s that the cluster had made at once.
Reads queued too, beyond 500 ms in flight or one new worker for four arrivals, but by at most 8,192 arrivals. At a fleet's 31,000 a second for each stream that is
about 260 ms, so on paper it does not explain a p99 of 2.4 s, which is the client's read timeout.

Now the limit is 3 s of arrivals, above that timeout, and an arrival beyond it is dropped and never waits. 35,000 reads/s with every cache paused for 500 ms, read p99 of 6 s:

| new workers | generator on two cores | on one, which that load nearly saturates |
| --- | --- | --- |
| Before: one for four arrivals, 500 ms in flight | 508 ms | 0.66, 0.91, 0.83 and 1.09 s |
| Always | 541 ms | 8.6 and 9.2 s; 52% and 6% fresh |
| Whenever the dispatcher is under 5 ms late | 655 ms, on a busier machine | 10.7 and 0.76 s. A timer puts the dispatcher first in a run queue, so it is on time in a collapse. |
| **The same, and under 256 goroutines are runnable** | 518 ms | 3.7, 1.15 and 2.1 s; 84% to 100% fresh |

Lateness is now a series, so a bad run can be recognized: its p99 was 1.7 s in the two bad runs of the last row, and 35 ms on two cores.

That was not enough. In a collapse the goroutines wait for replies that nobody has read, and the collector is no goroutine, so few are runnable. A generator that used
90% of its processors in the last 100 ms now keeps 2,048 requests of each stream in flight. On one shared core, with 90,000 reads/s for 5 s between 12,000/s:

| | fresh | p99 | p99 in the third second afterwards |
| --- | --- | --- | --- |
| Before all of this | 37% | 5.4 s | 5.4 s |
| The last row above | 31% | 4.7 s | 5.0 s |
| **With the bound**, two runs | 49%, 48% | 1.2 s, 1.5 s | 77 ms, 224 ms |

The bound also hides a collapse that the client library would cause in a real application. A phase with a high lateness is therefore no evidence for the system.

A generator whose hypervisor withholds its processors never uses 90% of them. [small-fleet.md](small-fleet.md) has the bound for that case.

## Sessions that wrote
In a lag of every stream, a session that has written a path needs an escalation to read it. Scenarios moved those reads to another series for a set time after the write,
which hid them from the path's total and needed the lag as a parameter. Each path now tallies its reads by the second of the session's last write, so any phase can subtract
the sessions that wrote since its start. With gateways 8 s behind, stock was 96.8% fresh in all, and 100% without them.
