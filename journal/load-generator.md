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
