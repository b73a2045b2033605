# Order and exactly-once effect of forwarded commits

## Problem
A cache pipelines transactions to a leader that can change or fall silent at any moment. A resend must not
apply twice, also without a request ID. One connection's writes must commit in the order sent, including a
write that was reported as unknown and is still on its way. A retry with an ID must get the first result for
a minute on any cache, and the Go client sends an ID with every commit.

The rejected options below were rejected by reasoning. They were not built or measured.

## Order
| option | verdict |
| --- | --- |
| A generated ID for every transaction | Removes duplicates but does not order: after a leader change write 2 can commit before the resend of write 1. |
| A counter for each client connection | Orders, but the source keeps state for every connection, and the Go client has a sequence per call. |
| Two numbered lanes, interactive and bulk | A connection that changes lanes can be overtaken by its own unknown write. |
| **One numbered session per cache** | One private row per cache. Priority is applied before a batch gets its number. |

A batch applies only if its number is `max(last + 1, first pending)`. `first pending` lets the cache give up on a
batch: once a later one applies, the abandoned one never can, so unknown writes keep their order too.

Sessions must expire, and an expired session would apply a delayed duplicate again. Each batch therefore carries
a commit index that the cache knew before sending, and an unknown session is accepted only if that index is not
below the expiry point.

The results of a batch without IDs are kept in memory only. A leader that has restarted since applying the batch
answers `UNKNOWN` to its resend; the batch still applies once.

## `UNAVAILABLE` with a request ID
The cache cannot know what an earlier attempt on another cache did, so "nothing written" could be false. A request
with an ID gets `UNKNOWN` instead, unless its sender accounts for the other attempts itself.

The Go client at first marked only its first attempt so, and with every source member dead nearly all its commits ended
unknown, for two reasons. Its hedged attempts counted as possible retries, and its last attempt was always open at the
deadline. It now marks every attempt until one is unknown, and starts none that a refusal could not end in time.

## Expiry without clocks in the state machine
Wall-clock stamps in the log fail when a clock steps. Summing the leader's elapsed time counts from the proposal,
which can be long before the acknowledgement. Instead the leader writes into each entry the commit index that it
had applied 70 s ago. A member that has just started knows no such index, so restarts only lengthen the retention.

## Storing IDs
A row per ID would add an insert, a lookup and a delete to every transaction, and the memtable insert is already the
largest cost. IDs go into pages of up to 8 KiB, one private row each. Memory maps a 32-bit hash to the page, and a match is
confirmed on the page, so a collision costs a read and never a wrong answer. Memory per ID was not measured.

## Measurements
`go test -run '^$' -bench DurableWrites/depth=4096 -benchtime 800000x ./internal/role/source`: three members in one process, loopback,
one shared disk with fsync, 32 cores, single-key transactions with IDs. The runs are too short for IDs to expire.

| machine | writes/s |
| --- | --- |
| load average below 6 | 223,000, 234,000, 203,000 |
| load average 33 (a shorter run) | 117,000 |

The applying goroutine is the limit. In its profile Pebble's memtable insert takes 58%, and executing the
transactions with their ID lookups 26%. Next steps: sort each segment by key before the insert, and execute the next
segment while the previous one is inserted. A condition reads the store on that goroutine: on the loaded machine
`BenchmarkApply` took 5.0 µs for a blind write, 8.3 µs with an ID, and 20.6 µs with an ID and a condition.

Each lane now has its own session; see commit-path.md.
