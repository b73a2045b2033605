# Watches and replicas

## The problem

A quarter of the mix's reads poll an order, and a network read costs the application more than the lookup costs a cache. Pub/sub and client tracking lose
messages silently, and in-process caches state no age.

## A watch is a subscription and a read

A watch subscribes to its keys in the cache's stream at position P, and then reads its rows through the ordinary read path with P as the floor. Each answer
is valid at some index from P on, and the queue has every later change, so together they are the state at any index from the highest `ValidFrom`. Fills,
forwarding, table statuses, definitions and refusals thus stay in one place. Whatever the queue cannot express (a gap, a status row, an overflow, other slots) is a reset.

The options were compared by reasoning, and only the chosen ones were built.

| question | chosen | rejected |
| --- | --- | --- |
| Where changed values come from | The stream. Computed and staged rows are read at the change's index, pinned if the resident one is later. | Invalidate and read again: it merges the transactions of one frame, and makes every watched key resident. |
| Keys of another shard | A follower of that shard's slots, without rows, while it has watches. | Relaying watches to the owner: two hops of polls, and a second kind of failure to merge. A cache that watches every shard gets the whole stream. |
| The cost without watches | One lock for each segment, in [`fanout.Feed`](watch-progress-and-memory.md). The hit path is unchanged. | A second follower for the cache's own slots: twice the stream, at another position than the reads. |
| The Go protocol | Long polls on one extra connection to each cache. Each poll is the probe of its reply, and is the back-pressure. | `stream.Follower`: a connection for each watch, and its log, snapshots and filters are by slot, not by key, view row or credential. |
| Resuming | A reset and the current rows, from the last as-of on. | A log on each cache: one without watches would have to keep it too. |
| A long HTTP stream's drift, 8 ms a second | A stateless probe of the cache's clock. | Reopening the stream, which is a reset every 20 s. |

A stream of another shard that starts during a source outage has no verified age, so its watches are degraded or refused while the owner still answers fresh.

## What failed

- **A slow HTTP watcher would have lost its connection,** because a watermark behind a full socket expires there. Events are now written only within the peer's receive window.
- **1,000 replicating clients collapsed a cache.** Each of 4,000 streams read 256 KiB before it asked for its turn, timed out and began again: after 157 s, 2% was loaded and
  99.9% of other reads were refused. Only 16 KiB are now free, and large loads get 32 MiB/s a core.
- **The listener's sweep** for arrival times took 15% of the cache's time with 10,000 watches, 0.19 of 1.22 s. A watch reads no more input, so it leaves the sweep.
- **Polls every 100 to 500 ms** cost a cache 0.46 cores for 500 replicating clients on a busy host, about half of it in the kernel. They are now 200 to 800 ms apart, and
  aligned within a client. The quiet host below needs 0.5 cores for 1,000.
- A model-labelled independent test found two wrong answers in the client. A read that overlapped `StopReplicating` got an old row under a later watermark. A slow
  caller got the steps of one update for minutes, under the budget and the view definition with which they were sent. The history checker had neither a stop nor a change of budgets.
- It also found a computed prefix refused under its input's budget, a misspelled PostgreSQL key absent in a replica, and one invalid prefix ending its whole stream.

## Measurements

[performance.md](../docs/evidence/performance.md#watches-and-replicas) has the figures. An idle watch costs one write for each half of its budget, and a poll a read and a write, so
with a budget of 2 s watching saves a third of polling's CPU time and not nine tenths. Its gain is the delay: 5 ms against 500.

An in-process read of ten keys takes 1.6 µs. A profile puts most of that in cache misses of slots, records and values, which are already overlapped. `GetMany` in a new session takes 2.6 µs
for its three allocations, and collections halve its rate for each core.

Not tried: one goroutine that writes the idle watermarks of all connections, which would save a timer and a switch for each; pushing a replica's updates, which
would halve its packets; and resuming a replica without a reload.

## Resets and replicas

| when | the watcher gets |
| --- | --- |
| over 1,024 changes or 256 KiB wait for it, or in Go a state has waited 100 ms | the last change of each key, under one watermark |
| it resumes, or over 8 MiB wait for it | a reset and the current rows |
| its cache's stream has a gap, a shard splits, or a table's status or a watched view's configuration changes | the same |

Each client turns a reset into the changes since its last state.

- Rows are updated every 200 ms, or 400 ms from a budget of 4 s, or 800 ms from 8 s. A session reads from the caches for up to that long after its own write.

- A move to another cache loads the rows again.
- The process's clock must keep running, as for the local cache. After a hypervisor has frozen it, reads lack that time until the second update.

| | `Replicate` | `LocalCacheBytes` |
| --- | --- | --- |
| suits | stores that a process reads often, in busy sessions | single hot keys of any number of stores, on long budgets |
| hits | every key, absence and range of its prefixes | repeated keys, unless the session has seen something newer |
| age | 0.1 to 1 s | up to the budget |
| cost without reads | the stream | none |

A cache follows the stream of another shard while it has a watch of that shard, which costs its gateway one more subscriber.
