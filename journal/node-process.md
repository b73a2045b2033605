# One process for each node

## Decisions

- **HTTP starts before the role.** A member that replays a long log, or waits for its peers, can say so at `/v1/status`.
- **A data directory records its node and cluster ID,** and one with unknown content is refused. It no longer records slots,
  because a split changes them; replicas and builders name their stores by slots themselves.
- **Damaged settings are fetched again,** and a restart does not rewrite them, so it works on a full disk.
- **A restart is an `exec`,** which keeps the process ID for any supervisor and picks up a replaced executable. It runs on the main
  thread, because the parent-death signal belongs to that thread.
- **Profiles are off** on a node without credentials, because its HTTP address is open to clients. `--pprof` turns them on.

## The cost of an idle node

The aim was to run a fleet of 835 nodes on one 32-core machine. The benchmark of that time started 50, 206 and 854, and 854 did
not work. [Stream pacing](stream-pacing.md) continues from here.

At first an idle cache took 5.6% of a core at 206 nodes, so 630 of them need 35 cores. A trace of one cache showed about 310
wakeups a second: 144 frames on six streams, 118 checks of the upstream, 30 probes and 20 monitor ticks. 43% of the profile was
the scheduler parking and waking, and little of it our code.

| change | measured by itself | kept |
| --- | --- | --- |
| One scheduler thread for caches and shard replicas, from 100 nodes | Cache 5.3% to 3.6% (one run each, 21 nodes) | yes |
| A node's periodic timers and idle frames on one grid, with a phase from its name | Cache 4.1-5.3% to 3.2%, builder 8.1-10.1% to 5.7-6.1% (three alternating runs, 21 nodes) | yes |
| Start sources and heads, then replicas and builders, then caches | Not by itself. Before, the source had not bootstrapped after 3 minutes at 854 nodes. With the three changes, every node reports ready within one. | yes |
| Back off the search for a better upstream to a quarter of the budget, and survey only the streams that reads need | No difference at 854 nodes: three alternating runs each, all at 32 busy cores, none ready | no |

With the kept changes a cache takes 2.6%, a replica 3.6% and a builder 17% at 206 nodes. At 854 that extrapolates to about 29 cores.
The machine saturates, and the readiness probe then finds no leader or gets no write through, in eight runs of eight.

The wrong guess was that the polling of lagging streams, about 800 calls a second from each cache by the intervals in the code, kept
the machine saturated. Reducing it changed nothing. The steady cost has to fall first.

The source's CPU is flat: 14.8% at 50 nodes and 11.5% at 206. So was its output, 23.8 and 25.0 KiB/s, counted as the bytes of all
write calls before these changes. Its sockets are not: each cache connects twice to every member.
