# Fault injection

## Problem
Faults must work without privileges, be in force when the command returns, also in a paused process, and cost little at peak,
where every cross-region byte passes through them.

## Options
| | |
| --- | --- |
| `tc netem`, network namespaces, `adjtimex`, a small `tmpfs` | Need privileges, and a clock change affects the whole host. Not tried. |
| A proxy process for each link | Two more system calls and a copy for every frame, on healthy links too. Not built. |
| An HTTP call to each node | A paused node cannot take it, and would send before it learns of a partition. Not built. |
| A state file, and a counter that every node maps into memory | Chosen. A node compares the counter before each read, write and clock reading. |

A healthy direction uses its socket directly. In CPU profiles of `scenario calm` at an offered 100,000 reads and 30,000 writes a second (of which
the cluster then served a third and 60%), the delay queue took about 1% of a source node, and the injected clock 0.6% of a replica and 1.6% of a cache.

## Slew
Changing the rate of the node's elapsed-time clock by 10% would test nothing: it is outside the tolerated drift, and no time daemon does it.
Changing only the wall clock would test nothing either, since no age uses it. A daemon changes `CLOCK_MONOTONIC` and `CLOCK_REALTIME` and leaves
`CLOCK_MONOTONIC_RAW`, and the node's clock interpolates the last with the first two. So slew and steps are injected beneath that clock, and drift above it.
Go's own timers are not slewed; no promise depends on them.

## Full disk
`RLIMIT_FSIZE` needs no code in the node, but fails with `EFBIG`, spares new small files, and also stops the node's log. The node's file system is
wrapped instead, and returns `ENOSPC` for creation, writes and preallocation. It does not model a partial write; the torn-record fault covers the result of one.

## Slow nodes
A CPU quota needs a writable cgroup, and `nice` does nothing on idle cores; neither was built. The supervisor alternates SIGSTOP and SIGCONT instead, under the lock that a pause takes,
so no cycle resumes a paused node. Unlike a slow processor it also delays an idle node: with one of three caches at 0.33, the read p99 of a light load rose from 1.7 to 21 ms.

## Clients in other regions
`load --region-delay` reuses the scenarios' client network. With one region's only cache killed midway through 500 reads a second, and round trips of 30 to 80 ms, the read p99 was 2.8 ms without it
and 34 ms with it (one run each). It is off by default, because it would change the workload of existing fault tests and of comparisons with earlier releases.
