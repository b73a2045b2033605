# A client process that is short of processor time

## Problem
On real machines, generators of 200 clients and 12,000 TLS connections collapsed after a step to 33,000 reads/s, and did not recover at 13,300/s.
They used 535 µs for each read, 87% of it in user space, and 1.3 GB. No profile of that state exists.

## The collapse was the generator's memory limit
1.3 GB is the limit that `PrepareHeap` set for that peak rate. The earlier runs had lower peaks, and thus no limit.

The generator ran on two cores with `GOMAXPROCS=3`, and 12 caches on two others. A temporary patch opened the standby connections within 17 s.
At 13,000 reads/s the caches were stopped for 2.5 s. The rate then stepped to 33,400/s for 4 s, and back to 10,000/s. Each row is one run.

| clients | memory | collections in those 14 s | fresh | slowest read | all fresh again, after the step back |
| --- | --- | --- | --- | --- | --- |
| 1,000 | A fixed limit | 4 | 69% | 5.2 s | 1 s |
| 1,000 | A GC percentage that follows the live heap | 2 | 76% | 4.6 s | 2 s |
| 1,500 | A fixed limit | 12, without a gap for 10 s | 45% | 11.3 s | 6 s |
| 1,500 | The percentage | 1 | 75% | 4.5 s | 1 s |

Latencies count from the scheduled time. In the third row almost no read was answered for 9 s, and the heap's goal equalled its live size.
That run did recover, so the lasting state of the real machines is inferred from the same symptoms and size, and was not reproduced.

**Wrong guesses.** The run queue, timers and hedges sustained no collapse: without the pause of the caches, the old generator recovered within 3 s of any step.
60 caches on two cores were no model, because the handshakes alone overloaded them.

An application with a `GOMEMLIMIT` near its live heap would behave the same, which the client cannot prevent. It can need less memory.

## Memory of a connection
A client's connection had three goroutines. The one that maintains it kept the stack of the TLS handshake until collections had halved it several times, and
the first ping started a flusher that a standby connection never needs. Now the handshake has a goroutine of its own, and a client writes a sole call itself.
With 2,000 connections and no collection, the process's stacks fell from 85 to 30 MB and its goroutines from 7,022 to 5,523. That is one run of both changes together.

## Alarms in an overloaded client
With a long run queue every read is overdue. Each connection's timer then started goroutines that only found the process's own stall, and postponed the alarm: 9% of the profile, plus the timers.
A client's alarms now begin later by three times the wait in the run queue, if that is at least 5 ms, and by at most 200 ms. Their share was 1.7% in a profile of a similar overload.
Such a client notices a silent cache, a canceled context or a timeout of less than its hedge delay up to that much later.

| all three changes | before, fresh reads/s | after |
| --- | --- | --- |
| Both binaries at once on one core, 150 clients and 13,000 reads/s each | 8,985; 8,944; 9,915 | 9,683; 9,847; 10,367 |
| In turns on one core, 250 clients and 25,000 reads/s | 16,250; 16,364; 18,195 | 13,558; 18,563; 21,128 |

The second row shows only the machine's noise. So did two pairs of runs with stolen time: 94% and 86% fresh before, 71% and 88% after. In the runs after, 2% of the reads were also refused, at least in part by caches that shed, for an unknown reason.

## A generator whose processors are stolen
Real-time processes took 45% of both cores, in random bursts of 20 to 100 ms. At 12,000 reads/s the old generator dropped nothing, at a p99 of 1.2 to 1.6 s. At 18,000/s it served about 10,000/s,
which is about what the remaining time pays for. No fault of its admission was found, so the drops on real machines are not explained by anything but a lack of processor time.

## What stands in the way
A healthy read took 53 µs with 50 clients and 90 µs with 1,000, whose connections leave the processor's cache. At 1,000 clients:

| part | share |
| --- | --- |
| The write call, with the loopback's delivery | 28% |
| The scheduler, with epoll and futex | 20% |
| The rest of the client's call | 19% |
| The reader of replies | 12% |
| The workload: keys, history, statistics and dispatch | 16% |

No function of the product exceeds 3%. Fewer wakeups would need one event loop for all connections of a process, or arrivals in batches, which would add to the measured latency. Neither was built.
