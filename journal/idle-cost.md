# The processor time of an idle node

**Problem.** 18 idle nodes took 0.7 to 1 core, and 1.3 to 1.5 with 300 writes a second. Their profiles had no function of
the product above 9%. They made 17,000 context switches a second, at about 45 µs each on this virtual machine.

## What a wakeup costs

From `perf record -e raw_syscalls:sys_enter`, Go's execution trace, and the runtime's source (Go 1.26):

| event | threads that wake |
| --- | --- |
| A packet | The one in `epoll`, and a second that spins and finds nothing. |
| A timer | The same, and the first again, because `epoll` counts whole milliseconds. The monitor thread wakes twice. |
| An ordinary system call while the monitor sleeps | The monitor then polls every 20 µs, for 50 times. That was 12 to 15% of each role's time under writes. |

A cache received 125 stream frames a second, and had about ten timers with their own phases. The leader received 340 Raft
messages, because each member confirmed 50 watermarks. Every node replaced a file in `/dev/shm` five times a second.

With heartbeats and watermarks every 100 ms, a node needs three wakeups in that time: its timers, its heartbeat and its
stream. That is about 90 switches a second. A cache now makes 200, and made 820.

## Result

Four cores of a busy machine, two scheduler threads for each node, TLS, and regions 30 to 80 ms apart. Commit 1a07d86e
alternated with 96ee6f94, which also has other changes to messages, views and caches. In millicores:

| | before | after | switches a second |
| --- | --- | --- | --- |
| 18 idle nodes | 1,035, 874, 849 | 394, 398, 331 | 16,600 to 4,500 |
| The 16 without clients, at 300 writes/s | 1,264, 1,241, 1,073 | 660, 545, 534 | 29,000 to 10,800, all 18 |
| 18 nodes without TLS, at 15,000 writes/s | 2,740, 2,781 | 2,219, 2,437 | 40,000 to 21,000 |
| One idle region of 63 nodes, one thread each, one run at e748d2a4 | 1,035 | 642 | 19,100 to 6,900 |

The targets were a third for 416 idle nodes, 250 for the second line, and 2.5 times the goodput under writes. All are
missed. The 416 nodes were not measured.

| one run each, with 20 faults | before | after |
| --- | --- | --- |
| `leader-kill`: time without commits, median and maximum | 515, 613 ms | 518, 914 ms |
| `leader-pause`: the same | 873, 1,070 ms | 904, 1,070 ms |
| Read after an own write in those, p99 | 23, 32 ms | 24, 34 ms |
| Highest age of a price or an order, calm | 182 ms | about 250 ms |

A compilation ran beside the 914 ms, which was not repeated.

## Single changes

One run each. Identical runs differ by 20% in time, so the switches are the better measure.

| change | gain |
| --- | --- |
| Paces, timers on one grid, Raft ticks in groups of four, and the saved watermarks overwritten in place. They were not timed apart. | Idle: 786 to 376 millicores, and 17,300 to 6,000 switches. Frames on a cache: 125 to 52 a second. Raft messages at the leader: 342 to 98. |
| 1 ms of timer slack, on all nodes | 19,400 to 15,000 switches at 300 writes/s, and 33,900 to 26,800 at 15,000. The median write took 45.6 ms against 44.8. |
| That slack without the caches, listeners that poll without the scheduler, and no repeated acknowledgement of an append | 18,600 to 15,500, and 37,300 to 26,900. |
| A cache's keep-alive no longer starts 2 s of escalation probes on its gateways | Demands at a member: 23 to under 12 a second. |
| Heads follow their subscribers' pace, the pace of a read lasts 10 s, and a commit's poll avoids the scheduler | A replica without reads: 500 to 220 switches at 300 writes/s. A cache without reads: 28 to 15 millicores. |

**The simulated delay** adds a timer to each packet between regions. Without it, 18 idle nodes took 827 millicores against
786 before these changes, so no gain above is from its timers. It was not changed. `fault.(*conn).send` is 7% of a member's
time at 300 writes/s, including the socket's write.

## Decisions

- **Readers get 100 ms too.** With 20 ms for every stream that is read, a fleet that serves in every region would gain
  nothing. The cost is up to 80 ms of age on budgets of 1 s or more.
- **A tight read waits for its pace.** Otherwise the first one after a calm period would be refused on a path that cannot escalate.
- **A lag does not raise the pace.** That would add traffic to an overload.
- **Caches have no timer slack.** A thread that steals work sleeps first, and would sleep for 1 ms while a read waits.
  Only `cluster up` and `cluster host` set the slack: with cgo, a Go process cannot set it for its monitor thread.

## What failed

- **Passing a new subscription's tight pace upstream.** Every switch of upstream raised the source's pace for seconds. In
  `TestFailuresNearCapacity/replica-lag` its packets rose from 3,156 to 4,444 a second. With only requested paces passed on,
  they rise from 3,538 to 3,645 (one seed; the higher calm rate is unexplained). A watermark from after a dial can take 100 ms.
- **Reading the log only with each watermark.** A view's log under a small memory limit no longer reached back that far.
  A subscription now reads it on each change, without a timer.
- **One scheduler thread** took 788 millicores at 300 writes/s, two took 675 to 834, and four took 978. One thread halves
  the switches, but the time did not follow. A count that follows the load was not built.

Moving the Raft ticks showed a latent bug. A snapshot's sender learned of the receiver's failure only after its last row.
The shortage of space could expire meanwhile, and then every attempt failed alike.

## What remains

- The members are half of the second line: 65 entries a second, each with a sync and six messages.
- A cache has a connection and a frame for each view. In a large region, the liveness polls are half of its packets.
- Pebble's compaction scheduler has a ticker of 100 ms with its own phase.
- Under writes the profiles are flat. A member spends 25% in `Apply`, and a cache 16% in `ApplySegment` and 12% on commits.
