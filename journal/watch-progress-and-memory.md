# Progress and memory of watches

## The problem

Eight [bugs](bugs) of watches had three causes. A watch chased the position of its fastest feed, the rows that it held were charged to no budget, and
the cache's stream did its fan-out. The options below were compared by reasoning, and only the chosen ones were built.

## Progress

A watch waits only for indexes that were fixed when the wait began.

| wait | its fixed target |
| --- | --- |
| a read of a load | the position of its own dataset at the subscription |
| the first state | the highest `ValidFrom` of those reads |
| changed rows that take several updates | the index through which their events were taken |
| a merged queue | the next index that every merge keeps |

A merge keeps the state at the slowest feed, and at each multiple of a power of two that divides the lag into four to eight parts. Powers of two nest, so a
later merge never removes all the states that an earlier one has kept. Each event records the first index that it replaces, from which `TakeEvents` finds the last complete state.

- Merging only below the slowest feed overflows the queue once the changes within the lag exceed 8 MiB.
- Keeping one target until it is delivered lets the state reach twice the lag, which exceeds a budget that the reads meet. A queue near its limit falls back to that.

## Memory

| what | budget |
| --- | --- |
| the watch and its targets | an estimate, checked at admission |
| events, and the rows that alias them | that of the queues, until the socket has taken them |
| rows that were read | one of their own, until the socket has taken them |

Charging the rows to the replies' budget was rejected: a slow watcher holds them for longer than any read does, and would get large reads refused.
At first the charges lasted until the next `ReadUpdate`, and pressure reset no watcher. [Slow loop bodies](bugs/delivered-rows-refuse-other-watch.md) and
[stalled watchers](bugs/stalled-watchers-refuse-other-watch.md) then got other watches refused.

## Fan-out

The stream appends each segment to a backlog, and a goroutine dispatches it. A watch waits for that goroutine, so its position still covers its watermarks.
Moving the same loop there would have aged every other watch. The dispatcher therefore visits a change once for each distinct key or prefix, and a
subscription once for each backlog. It breaks a queue that cannot hold the merged changes without copying them.

One log for each prefix, which the watchers read, was rejected: the stream would still wake each of them, and a watcher that is blocked in a write cannot merge its part.

## A cache at its limit of watches

One cache had the minimum of 1 GiB of spare memory, through `FRESHPATH_MEMORY_SHARE_BYTES`. No container enforced that, so the result is its peak resident memory. All nodes and clients shared three cores.

| load | result |
| --- | --- |
| 17,000 Go watches of one key, beside 801 HTTP watches | 15,648 of the former had a state; the limit is 16,384 at a time |
| Of the HTTP watches, 350 read 100 KiB/s and 350 nothing, of a prefix or a row of 1 MiB. Five transactions each changed 10,000 rows of that prefix, and that row changed five times. | A peak of 761 and 740 MiB in two runs |
| Reads of another path, with a budget of 2 s | All 1,256 and 1,276 were fresh |
| A watch of that path | No refusal, and at most 1.1 s between two states |
