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

Latencies count from the scheduled time. In the third row no read was answered for 9 s, and the heap's goal equalled its live size.
That run did recover, so the lasting state of the real machines is inferred from the same symptoms and size, and was not reproduced.

**Wrong guesses.** The run queue, timers and hedges sustained no collapse: without the pause of the caches, the old generator recovered within 3 s of any step.
60 caches on two cores were no model, because the handshakes alone overloaded them.

An application with a `GOMEMLIMIT` near its live heap would behave the same, which the client cannot prevent. It can need less memory.
