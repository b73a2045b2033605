# The audit before the release after 681ca51c

All runs shared one virtual machine with 32 cores with other tests. The independent checkers are model-labelled. After 161e90eb the product changed once, for [a find in its dials](bugs/power-loss-in-slow-dial-delays-client.md).

| run | commit | result |
| --- | --- | --- |
| The 114 scripts that showed bugs on 681ca51c | 2a49b363, and e4a311e7 | 113 were absent. The other [starts from no release](bugs/rolling-upgrade-stops-at-revised-view.md). At e4a311e7 a slow follower's log also exceeded its limit; [that change](bugs/slow-follower-stops-writes-after-one-failure.md) is reverted. |
| That script and the ten of overloads | 161e90eb | All are absent. |
| The 164 earlier scripts | 2a49b363 | 160 are absent, and the same three show as [before cd0fa5f](final-audit.md). `reload-deadlocks-migration` did not find the reload's query, and is absent with a wider pattern. |
| 16,250 simulation seeds | 2a49b363 to e4a311e7 | **Four failed,** without a violation: one for [a refused change](bugs/refused-change-is-stored.md), and three for [a slow dial](bugs/power-loss-in-slow-dial-delays-client.md). Both are fixed. |
| Simulation seeds 1 to 10,000 | 161e90eb | None failed. |
| Random migrations against SQL, on PostgreSQL 17 and 18 | 2a49b363, fac7071a and 22e4df19 | None of 748, 352 and 1,039 episodes failed. |
| Upgrade of a loaded 681ca51c cluster, rollback, upgrade and finalization, with views on disk | 161e90eb | No request failed. 1.2 M compared rows matched on the embedded source, and 1.4 M on PostgreSQL. |
| Recorded requests under faults, on both sources | 161e90eb | No violation in 1.8 M answers of four runs of up to 150 s. Six reads took over 3 s, and one `invalid cursor` reply was not examined. |
| `go test ./...` on two cores | 9f765c30 | 29 minutes. Only the two tests of the known issues' links failed, because that page was not yet updated. |

## The eight reproductions under load

They ran on 9c10ad73 to e4a311e7. Six passed in their only run.

| script | result |
| --- | --- |
| Cold caches, against 99.9% fresh and a p99 of 150 ms | **All four runs failed.** One was 98.3% fresh. The others were fully fresh, at 164, 188 and 250 ms. 681ca51c was fully fresh in three runs between those, at 118, 181 and 239 ms. |
| Weights in an overload | It passed at 200,000 reads/s, where 681ca51c failed. At 160,000 it was inconclusive. At 260,000 it **failed**, with every path at 57%, perhaps because the generator was saturated. |

Not run: `TestMigrations -long`, the fleet, a container's cap on memory, and a connector behind a pooler of replication connections.

## Reverted fixes

Testers found these worse than their bugs: [labels below a lagging builder](bugs/new-cache-refuses-lagging-view.md), [a watchdog in PostgreSQL](bugs/paused-read-keeps-lock-over-unix-socket.md)
and [the refusal of an oversized table](bugs/oversized-table-fills-lock-table.md). Each fix of a lost floor led to a further case, and the known issues list those that remain.
