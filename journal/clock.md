# The elapsed-time clock and the drift bound

## Problem
An age must never be too small, and in a source outage it may exceed the outage by at most 2% + 500 ms.
Go's monotonic clock omits suspend, and a time daemon may slew it by up to 10%.

## Options
| option | cost of a reading | outcome |
| --- | --- | --- |
| `CLOCK_BOOTTIME`, drift bound 10% | one system call | Rejected on paper: a 60 s outage is labeled 66.7 s. |
| `CLOCK_MONOTONIC_RAW` + (`BOOTTIME` - `MONOTONIC`) on every reading | three system calls | Right, but Go has no vDSO path for these clocks. |
| The same, sampled once a millisecond and interpolated with `time.Now` | 60 ns (`BenchmarkSystemClock`) | Chosen. |

Interpolating for at most 1 ms under a 10% slew is off by at most 100 µs. A suspend moves the wall clock
against the monotonic clock, and `time.Now` returns both, so a suspend discards the sample at no extra cost.
The age formula adds the resulting error bound (250 µs a reading) to every interval.

The drift bound is 4,000 ppm: four times the 1,000 ppm that must be tolerated, and 0.4% on a label.

## A frozen guest
A hypervisor can stop all clocks of a guest. Two defences, both downstream of the frozen node:

- A watermark has a random ID, and a known ID keeps its first estimate. The first idea, "a watermark with a
  known *index* never gets younger", is wrong: an idle source confirms the same index for ever.
- Each frame carries the time since the connection was accepted. If that falls behind the subscriber's own
  clock, the difference is added to every age that reaches back before the freeze (`freshness.Link`).

A frozen cache has nothing downstream, so it must find the freeze itself, from a frame whose `held` exceeds the time since its probe.
Its clock shows no gap, so no timer can decide when to look: the check must follow the arrival of each request.

| option | outcome |
| --- | --- |
| Act when the stream's receiver reads such a frame | A waiting read races with it: 30 of 30 were stale in one round. |
| Poll each stream's socket before a group of reads | Rejected on paper. A busy stream has a frame every 4 ms, so reads would often wait, also for the applier, and each view would add a system call. |
| Advance the clock by the lost time | Rejected on paper. The frames give only a lower bound, and none if the peer dies during the freeze. |
| Poll one connection that carries only heartbeats, and void the earlier ages | Chosen. Reads can wait ten times a second, for a reader that never blocks. |

What remains: a request that arrives before every heartbeat from during the freeze.
