# A finite processor on virtual time

## Problem
The fleet collapsed under a replica lag and after a source outage, while 9,999 of 10,000 seeds passed. On virtual time computing was free, so a
failure that doubled the work changed nothing. CI needed a test that fails for such a design.

## Options
| model | verdict |
| --- | --- |
| Charge each goroutine's real CPU time | Faithful, but no run replays, and it includes the simulation's own work. Not built. |
| Pause a process until it has paid its debt | The whole backlog would run in no time and reply before it is paid for. Not built. |
| **A queue at each network call, for counted packets, bytes, wakeups and unlocks** | Deterministic. A busy node batches more, as a real one does. |

A fixed speed for each role would have to be tuned to one design, and a cheaper design would then pass with any amount of extra work in a failure.
The test instead slows each role until its busiest node is 80% busy in health. Undamped, that calibration overshot (read p99 of 540 ms with a high cost per
byte), so each step now takes the geometric mean.

## What shows the collapse
All on the design of commit 0b00a3f (measured at 3b98da5), one run each.

| cluster | lag: fresh; p99 against calm; caches' CPU against calm | outage: fresh 2 to 5 s after the watermark |
| --- | --- | --- |
| One region, 8 caches | 100%; 2.6x; 1.22x | 100% |
| One region, 16 caches | 100%; 4.8x; 1.57x | 100% |
| The same, 92% busy | 100%; 7.0x; 1.37x | 100% |
| **Three regions, 12 caches** | 100%, then 96.7% at a p99 of 2.5 s in the catch-up; 5.2x; 1.36x (the source: 1.28x) | 13%, and 80% from 5 to 8 s |

I expected utilization to decide, but batching absorbs most of an overload in one region. The test keeps the three regions.
The fleet's loss of writes after an outage did not appear at this size: 270 of 300 a second were acknowledged, at a p99 of 2.4 s.

## The redesign on the same test
Without gateways, just before commit da11104:

| | lag | outage |
| --- | --- | --- |
| Fresh | 100%, also in the catch-up | 100% from 1 s after the watermark |
| Read p99 | 46 ms (calm: 48 ms) | 69 ms (calm: 66 ms) |
| Other | No role's packets above 1.0x of calm | 305 writes a second from 2 s after the watermark |

With gateways and the earlier hedging code, the one run of the lag still collapsed: a p99 of 6.6x, and 78% fresh in the catch-up, with a replica and a cache
saturated. I did not trace it. Since the rewrite of routing around one retry budget (2e0b2d2), nine seeds of nine pass.

## A slowdown that outlasted its fault
Seed 2211 at 35b23f3 had no leader 70 s after its faults. The first guess was a deadlock in the leader's scheduler. A goroutine dump showed the member's sockets asleep in the processor model instead.
During a slowdown of 600 times, which lasted 1.9 s, the member had started one write of 17.7 MB. The model charged all of it at that speed: 107 s. Work that remains when a slowdown ends now continues at full speed.
A second model found the change as strict (model-labelled), and the seed passes with it. That write held 35 copies of one append, because Raft repeats a probe's entries for each heartbeat response.
The lane bounds them at 34 MiB. They can delay a catch-up on a slow link, which is not fixed.
