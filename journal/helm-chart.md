# The Helm chart

## Problem

The first manifest ran `cluster host` in three pods, each a region with every role. A model-labelled review ran those pods as processes, and found four faults:

| fault | successor in `test/chart` |
| --- | --- |
| Readiness was the cache's, so a permitted eviction beside a recovering member stopped the source | `TestRecoveringMemberBlocksTheNextEviction` |
| A member that could not start left its pod ready, and its log was on the volume | the same |
| A Redis cluster client learned one cache | `TestClusterClientSurvivesTheLossOfCaches` |
| No memory limit, and a cache closed its listener while the Service routed to it | `TestPodsRunOnlyANodeWithAMemoryLimit`, `TestDrainsFailNoRequest` |

## Decisions

Each of the first three was checked by removing it from the chart.

| decision | without it |
| --- | --- |
| Readiness starts after the DNS cache time | Both drain tests fail. A new replica is ready at once, because it dials out, so the second is evicted while caches resolve neither. `minReadySeconds` is no alternative: budgets ignore it. |
| `node --shutdown-delay` on caches | A request through the Service times out, and go-redis stalls. |
| Each pod probes its own `/readyz` | The second source pod is evicted beside a recovering one. |
| `OnDelete` for the source | A rolling update ignores budgets. `OrderedReady` would wait for unready pods, but could never start a quorum. |
| The chart renders a topology file | Not built: joining with `--seed` would make adding pods one step, but the first cluster needs a file anyway. The cost is a second copy of the slot arithmetic, which a test compares with the planner. |

### A preStop sleep was not enough

The first version had only a `preStop` sleep, which covers the Service. go-redis then took **25.5 s** to read again after an eviction: a deleted pod's address drops packets,
and the client fetches the slots only after five dials of 5 s. Tests on loopback had never shown that, because there a stopped process refuses connections.

`topology drain` in the hook would notify the client, but needs the source, and an `activate` after each start. Instead, a stopping cache sets `hasExited` in its own liveness report,
which older nodes already understand, and notifies its clients as a drained one does. go-redis then loses no command. The cost is that every stop takes the delay, so the flag is off by default.

A wrong lead: the first measurement was 58 s. The test had given go-redis a `Dialer`, and with one it does not fetch the slots after failed dials at all.

## Validation

Decoding into the types of `k8s.io/api` would find only unknown fields, and add those modules to `go.mod`. conda-forge has the real API server and controllers, which install in
about 5 s. They also check values and Pod Security, and the eviction API and the StatefulSet controller need no imitation. The tests implement only the kubelet, DNS and the Service's routes.
