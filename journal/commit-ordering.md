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

## What a stock client observes

A write takes its position in the commit order within 2 s of reaching the cache's host, or never. Time in the accept queue, in the
socket and in a stopped process counts, and may be overestimated by 0.4 s. A client whose timeout exceeds 2 s plus the network's
delay can therefore repeat a write elsewhere.

| event | what keeps the old write from overwriting a later one |
| --- | --- |
| 4 KiB of a connection's input have waited 2 s, as in a paused cache | More can have waited behind them in the client. Every later write of the connection gets `UNAVAILABLE`, and the cache then closes it. |
| The connection ends, as when its cache is killed, and the client at once repeats the write or writes another value | The source drops the old write if a later one has overtaken it, and otherwise orders it first. |
| The connection ends behind a pipeline that exceeds the cache's socket, or a Redis pipeline that waits for a slow link | The same. The end cannot arrive by itself, so the cache probes the connection with one byte of a reply. A probe does not reveal a half-close, and on a slow or distant link some writes get none, above all conditional ones. Both are known issues. |
| The network or a proxy holds a write for longer than the client's timeout | A write that follows 2 s of silence and arrives together with the end of its connection gets `UNAVAILABLE`, also after a half-close. The cache cannot tell any other from a new one, so use `EXPIRES` or `IFVERSION`. |

A half-close that has arrived looks like a close. A client that half-closes before its replies therefore gets `UNAVAILABLE` for a write whose key another connection changes while it is in flight,
or that meets a change of leader. A write counts as in flight from the connection's first unanswered input on, and one whose upload takes over 3 s can be refused without such a change.

A pipeline that exceeds the cache's socket, or waits for a slow link, gets the last 256 bytes of its replies only with the next reply, or after half of the delivery reserve if they hold a result of `FGET` or `FMGET`. If its first unanswered write was overtaken, the cache sends the start of that
write's success early, and resets the connection if the write then fails. If that write has a condition and was overtaken, a full socket makes it `UNAVAILABLE` instead. HTTP has neither case.
After a stall of the cache or of its link to the source, from about 250 ms on, the overtaken writes that such a pipeline sent until then can get `UNAVAILABLE`.

A long pipeline of writes is slowed, whatever the source's latency. The host holds about 10,000 small writes of a connection at a time, most of them in its
socket. They cannot all be ordered within 2 s if the source commits fewer than about 6,000 a second for that connection, and some then get `UNAVAILABLE`.
