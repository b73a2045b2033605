# The audit after the bug fixes

All runs shared one virtual machine with 32 cores, most of them with other tests. 09a48f1 differs from 3160d8d in two rules of `postgres check`.

| run | commit | result |
| --- | --- | --- |
| The 146 scripts that showed bugs on a95a575 | 3160d8d | 143 are absent. `known-7-stop-before-send` and `harmless-ddl-reloads-table` show. So does `restore-before-failover-refused`, whose [script is wrong](bugs/restore-before-failover-refused.md). |
| Simulation seeds 1 to 10,000 | 3160d8d | None failed. At 4f033ee, seed 4225 had failed, which 22b6892 fixed. |
| `scenario random --duration 30m --scale 0.02` | 3160d8d | 361 faults, 35 million answers, and no violation. |
| `scenario fleet --scale 0.05 --write-rate 300` | 3160d8d | 841 processes, with 8 s of lag, a 20 s outage and 300 ms of skew: 9.4 million answers, and no violation. **13 of 31 targets were missed**, all of them fresh shares during or after a fault. The lowest was 64%. |
| The same, with no other test running | 09a48f1 | **The cluster was not ready after 3 minutes.** Its processes saturated the cores, and the host took 7 to 31% of their time. |
| 15 runs of independent checkers (model-labelled): histories, clients, buffers, freshness, durability on 1, 3 and 5 members, operations, views, PostgreSQL and its failovers | 09a48f1 | No violation. |
| An upgrade of a loaded a95a575 cluster of each source, followed by faults and checked exports | 09a48f1 | No violation. |
| The 146 scripts, the 10,000 seeds, the 15 checker runs and both upgrades again | ce986ee | The same results. The random faults and the fleet were not repeated after the fixes from af8caa3 to this commit. |
| `TestMigrations -long` on 16 cores | f07247f | It passed, without a refused read. |

Neither fleet run was compared with a95a575 or profiled, so they do not show whether the fixes have lowered a large fleet's availability.

`TestViewsMatchReferenceEvaluator` fails on a95a575 in 152 of 200 seeds.

Each of the last independent tests found new bugs, many of them regressions of the fixes that it tried. Most were in three areas, where more are likely:
the detection of a stock client's close from TCP's state, escapes and comparisons in views on PostgreSQL, and recoveries from old copies.
