# Details of the read path

These are the thresholds and corner cases behind [the architecture](../../docs/internals/architecture.md), as of 4746816b.

## Watermarks and age

A watermark (index I, moment A) states that every write acknowledged before A has a commit index <= I. A
source member reads A from its clock and then confirms I with a quorum, every 100 ms or at the [pace](../../docs/internals/architecture.md#streams) of its readers, writes or no
writes. With three voters, a follower and the leader are that quorum, so it needs one round trip.
A member that is cut off cannot issue one, so with the source down every age simply grows.

is never too small, however long the frame sat in a queue or a paused process. A plain read uses the
request as its probe. `internal/protocol/freshness` holds this arithmetic for every layer and for the Go client.

A hypervisor can freeze every clock of a node. Frames and status replies therefore carry the time since upstream started, and a subscriber adds any time
that this clock has lost to the older watermarks. It can miss a freeze of under a hundredth of the gap between two readings, so it adds that much for a gap of over a minute.

A watermark from before the first reading of upstream's clock may omit a freeze. Its age is *unverified*, and stays so in every frame and answer. Such an age never gives
a fresh answer. It labels a degraded one only if the cache has no verified age. The first later watermark is verified, so this lasts only in a lag or a source outage.
`/dev/shm` keeps a node's last verified watermark across a restart.
Each watermark also has its issuer's wall time, which can raise an unverified age. A node compares it with that of its last verified watermark, or else with its own wall clock.

A node finds its own freeze when `held` exceeds the time since its probe, or an upstream's clock has advanced further than its own between two connections. It then treats every earlier age as unknown, until its streams have echoed a new probe. For that,
each node receives a heartbeat every 100 ms on a connection of its own, from its upstream or, if that is on the same host or silent, from another node. It polls
that socket before each group of reads, unless another group has done so since their arrival and within 200 µs, and first reads what has arrived.

A watermark also carries the version of the configuration and the credentials that the source had 2 s before it. A node ignores a watermark of a version that it lacks, and fetches that from three nodes at once;
a forward or an escalation names its sender's version and is refused likewise. The watermark is thus the lease of a node's [settings](../../docs/operate/configuration.md#changing-a-running-cluster).
Clients need no such check, because each answer carries the limits under which its watermark was used.

## Validity intervals

The keys of a [snapshot](../../docs/start/promises.md#p6-snapshot) get an index that lies in all of their intervals. If answers from several caches have none in common, the client or cache that merges
them reads the earlier keys again, pinned to the as-of of the others. The window still has the version at that index, so one more round normally suffices,
however often the keys change. An absence is known further back, through the last 28,000 deletes. After three, the keys are refused.

## The window

Once a second, the cache asks up to three replicas for their position, and discards what they have applied. The base tables' window holds up to `cache.max_memory` or
768 MiB, whichever is more, unless the [host is small](../../docs/operate/configuration.md#memory-of-a-cache). The views' windows share that much again: each can use what the others leave, and at least an equal part. Past its limit a window drops the older values of keys that have changed again, and then its oldest changes. A fill from before the window is not stored, and counts with the age that the cache's own stream had at its index.
Without such a watermark, its age is unverified.

## Complete partitions

A *partition* is the keys that are equal through their hash tag, such as `price:{s12}`. A cache holds one of a base table either by key or *complete*: every row
at the stream's position, with about 20 bytes of overhead each. A key that a complete partition lacks is absent, so it needs no fill, nor does a view row computed from it.

A replica, or a cache that has the partition complete, sends it in one reply at one index, and at most 256 MiB/s in all. The cache waits until its stream has reached that index, checks the lineage,
and adds the later changes from the window. A gap, a change of slots or an unavailable table drops the partition at once. So does growth beyond 32 MiB or a quarter of `max_memory`, or a value of 64 KiB.

Partitions take their memory from the entries. The cache estimates how many distinct keys of a partition are read while its misses would fill the entries' memory once.
It loads the partition if entries for those keys would take a third of its size, or an eighth while half of the memory is unused. It drops one that has stayed below a fifth, over twice that time, for 3 s.
Sparse reads, keys without a hash tag and the rows of builders thus stay single entries.

## Ranges

A range read is a batch whose header has a range. Its key is the prefix and its value is the page, so every step that routes, waits, escalates or labels treats it as a key.
The page is valid from the last change among its rows and the deletes near them. No entry stores it. It comes from one of three places:

- **A complete partition**, also of a view with `order_by`. One whose pages have missed gets an order of its keys, at 6 bytes a row. Each read of a page counts toward loading it as 2 KiB and its size.
  A hit takes no lock, unless a table status must resolve its rows or a change is being applied to them.
- **A replica or builder**, which sends three rows beyond the limit. The cache merges in the later changes from its window, and fetches further parts while deletes leave the page short.
  Beyond 1,024 later changes, it first sorts the changed keys of that partition. A replica likewise sorts the keys of a slot's memtables once, at their first range read.
- **The source**, for as many tokens as the limit.

## How a cache answers

A resident key whose stream is within the budget and at the session's floor is a hit, and takes no lock. A key of another shard is forwarded. Each key carries the ID of
the path and view definition under which it was authorized, and every lookup under another ID refuses it. For the remaining
keys of each table, one function (`selectAction`) repeatedly takes the first step that applies:

1. **Wait**, if a floor is above the stream's position and the stream is current. The cache asks its upstream for that position at once. A stream that lags gets 150 ms, as does that of a view whose rows the cache can compute, unless it would need over 400 ms at its latest rate.
   If a watermark from after the read's arrival is still below the floor, the floor is invalid, and the read is refused.
2. **Fill** from a replica or builder, if a key has no value and the stream is young enough to use one. Concurrent misses share calls, and each read leaves them at its own deadline. A fill is hedged after 10 ms, and ends after 800 ms. A read that expects large values, by its table's last replies, takes its turn on a second connection instead, and gets 1 s more for every 24 MiB.
3. **Escalate** once, if the policy is `escalate`, or is `degrade` and no layer has a value that the session may see.
4. **Wait** again for a floor, if the stream is within every budget, as during a change of leader, and the cap is not reached.
5. **Degrade or refuse.** This also happens at the read's deadline, which is at most 2 s.

Once the stream has stalled for 450 ms and no quorum of the source answers the cache or its gateways, a higher floor is not escalated.
It is awaited only until another command waits behind it on its Redis or HTTP connection, or the stall has lasted 2 s.

The goroutine that receives a group of reads also sends their fill, and the one that receives its reply completes them and writes their answers. A miss thus wakes no other thread.
It computes a view's rows for at most 256 KiB of inputs a read. Workers compute the rest in turns of 50 ms, from batches of distinct inputs of up to 10,000 keys and 48 MiB.

An outage sends no further reads to the replicas. An upstream error evicts nothing, but a gap in a stream invalidates all of its entries. For the first
5 minutes of an outage, a full cache stores no new keys, so that loose paths do not evict the entries that the next watermark will renew.

Eviction is S3-FIFO, weighted by size: an entry of n times the mean size, up to 64 times, needs n times the reads to stay.

## Watches

Each stream of a cache passes through a feed, which queues the changes of [watched](../../docs/build/watches.md) keys and prefixes. A watch subscribes, reads its rows with the feeds' position as the floor, and then
passes its queue on, up to the position of the feed that is furthest behind. That feed's watermark dates the state. Rows of computed views are read at the index of each change of an input.
For keys of another shard, the cache follows that shard's stream too, without keeping rows. A gap, a table's status row or an overflow makes the watch read its rows again.

The Go client polls for each update, and dates it from that poll. `Replicate` applies merged updates to the same partition rows that a cache uses.

## Starting and catching up

While a stream lags, its cache asks two caches of its slots in each region for their age. If one is current, the lag is the cache's own, and it
*delegates* each read that is past its budget or above its position: to the region first, and at most once. If none is, the source is out, and nothing is passed on.
For the first 400 ms of that survey, or 800 ms after a start, a read waits for its result instead of being refused. Requests also wait up to 750 ms for a
starting cache's settings.

With the embedded source, a cache writes up to 256 MiB of its complete partitions to its disk, unsynced, and renews them at most every 10 s: after one commit for every 512 bytes,
or after changes of their size. Those count as at least 4 MiB, and at most as the cache's share of 128 MiB.
After a start its stream begins at their index, if the upstream's log has that and the replay is at most twice that long. Each is then checked and joined like another cache's transfer.
If that gives it all of them, its misses are not postponed.

A cache also saves the names of its complete partitions, and up to 32 MiB of its keys by popularity, on a replica. It does so while they change, every 10 s, or every 50 s for
each million entries. After a start, a gap or a change of its slots, it *warms up* from that list and from those of its region's caches, or else of another region's. A cache lists nothing before its own first warm-up.
The rows come from ordinary transfers and sorted fills, at most 64 MiB/s of those and for 30 s, so a list can never change an answer or its age.
Partitions come first, from two replicas at once. Until they and the most popular keys are in, misses share one fill, and one more for each fill that a replica answers within 5 ms. The others wait for their partition
or their turn, at most until 500 ms before their deadline. Replies say so, and clients then send the cache no hedges.
A fill that times out while others are answered is repeated, and not escalated.

## Streams

A node scans its log once for each distinct filter, however many subscribers share that filter. Each probe carries the highest *pace* that the subscriber's readers and
subscribers need, and a rise passes up every hop at once. A cache keeps the pace of a read for up to 10 s, or 60 s if it is tight.

| pace | needed by | watermarks | changes |
| --- | --- | --- | --- |
| idle | a stream without reads, and a replica | every 100 ms, or 150 ms at an age of over 5 s | with the next watermark |
| read | any read, and gateways or, without those, heads | every 100 ms | within 4 to 48 ms; a view's within a hundredth of its budget |
| watch | a watch | every 100 ms | the same |
| tight | a budget under 1 s, and a new subscription | every hundredth of the stream's budget, from 20 to 100 ms | the same |

The read that raises the pace to tight waits up to 150 ms for its first watermark, unless it can escalate.
A lagging head, and a stream without watches that a lag has [displaced](../wakeups.md#bypass-streams) to its region's member, fall back from read to idle.
A position that a read waits for passes each hop at once. In a catch-up, each position also gets the watermark that covered it.

A stream lags when its age exceeds the *lag threshold*, after 230 ms without a frame, or after 230 ms without progress while a read waits. The node's own pauses do not count, here or in its other failure detectors. The threshold is a quarter of the tightest budget, from 400 ms to 10 s. It applies
to loose paths too, because a session that has just written needs a recent index on any path. The age is measured on arrival, so a slow node does not blame its upstream.

A lagging subscriber asks the other candidates for their age, and resumes from one that is healthy or a quarter younger. It does not leave a local upstream that is
catching up for another region, and waits one threshold for its region when an outage ends, unless it is a gateway. It leaves a silent source member for any that is as young, and at most once a minute a handshake that has taken 1 s. It returns to its preferred upstream after a delay that doubles from 150 ms to 5 s. If its stream has stopped, lacks bandwidth or is past the tightest budget, and no
younger log reaches its position, it asks every candidate once more, and waits up to 500 ms for each. A cache or gateway then skips ahead, and a cache loses its entries. A replica or builder takes a snapshot instead.

It takes a [relay](../region-crossings.md) of its region in place of another region. A relay adds at most 200 ms to the age, and its position has not stood for 750 ms (a gateway) or 1.5 s (any other).
The bytes of a large frame count as frames for each of these timeouts.

Below that threshold, a subscriber compares. After a demanded position was over 2 ms late, or while its upstream reports a queueing delay, it times the status of another node of that layer against
the upstream, and moves once the other has led by 60 ms in all. A bypass stream that has waited for bandwidth moves to a current local replica at once. The former upstream is avoided for 5 s, or a minute for bandwidth,
doubling up to 5 minutes, and must then answer promptly for a second. A calm stream polls nothing.

A snapshot comes from a replica, or from the source if no replica has one. It carries the later changes between its rows, and the receiver spools those to disk, so it may take
longer than any log lasts. On a full disk the spool continues in memory, and past 256 MiB there the snapshot starts again. Snapshots and catch-ups share 256 MiB/s on each node, and never delay a current stream.
A subscriber that stops reading is closed after 30 s.

A gateway keeps the newest 256 MiB of the log. It starts at the position of its region's slowest shard, so its restart costs no cache its entries. If no replica answers within 2 s, it starts 256 watermarks back in the source's log. While the source is down, it
takes the last changes and their age from another gateway or the replicas.

## Several shards

Builders, gateways, backups and a replica whose range grows need more slots than a shard has. Without heads, any replica *merges* them: it subscribes to one replica of
each shard, in its own region if that is current, and sends the result as an ordinary stream with its own watermarks. It keeps 1 MiB for each shard.

- **Changes** are joined by commit index, as far as every shard has delivered, so transactions stay whole. The reported age is that of the slowest shard.
- **A snapshot** has one index. Each shard opens one at its own position, and advances it through its log to the highest of those. The rows are merged in key order.
- A shard whose lineage conflicts, or that fails, ends the subscription. The source sends a snapshot only if some slot has no replica with data.

## Table statuses

On PostgreSQL each table has a *status row*, which every stream of the table carries. It says what the stored rows mean, so one small change alters any number of them atomically.
Replicas, connectors and caches apply it to each answer (`protocol/tablestatus`), and builders copy it into their views.

| field | meaning |
| --- | --- |
| cause, last valid index | The table is outdated. A row that has not changed since is answered as of that index, with its age. Without the index, the table is refused. |
| is staging | A new mapping is loaded. Each change sets both values of a staged row, and upstreams answer with both, since no change follows at the switch. |
| switch index | A *staged row* holds a previous and a next value. It has the next one if it was written before the switch. A builder holds up to 64 MiB of those back, and beyond that takes a snapshot at the switch. |
| added fields | A row from before an `ADD COLUMN` gets the field when it is read. |

## Escalation

Each source member owns an equal share of `max_rate` as tokens. It reissues a token one second after its key has arrived, so the cap holds however requests are delayed.
Only gateways hold tokens, or caches in a cluster without gateways. They prefetch a quarter of `max_rate`, so the first escalation needs no grant.

- One member answers all keys of a read at one index. A read with more keys than a member's share is therefore always refused.
- Concurrent reads share calls and tokens, on the cache and again on the gateway.
- Paths share tokens by `weight`. A read that escalates only for its tightened budget gets what they leave.
- A read waits at most 25 ms for tokens, and 460 ms in all. After a refusal, the cache refuses that path by itself for 25 to 75 ms.
- For a second after a gateway reports a shortage, a cache sends at most twice its equal share of `max_rate`, or 1.25 times its own rate of answers if that is more.
- The share of a member that is down stays unused. A member that starts grants no tokens for 1 s, or for about 5 s once the topology has changed.
- A member whose data is over 3 s old voids its tokens, because it could have missed a change of the settings. A lower `max_rate` thus applies within 4 s.
- When members are added or removed, shares shrink at once and grow after about 5 s.

## Connections

A node runs on one scheduler thread while it uses under half a core, or 0.8 for a cache. It checks that every 100 ms, and restores all threads at once for flushes,
checkpoints, transfers and a full event loop. `GOMAXPROCS` is the upper limit.

On Linux, event loops poll a cache's Redis and Go clients. A loop reads, decrypts, looks up, encrypts and writes on one thread, with two system calls a request. As few loops run
as the load needs, up to one for each processor. A connection with a backlog, a full socket or slow requests continues on its own goroutine, as do all connections between nodes.
The only connection with input stays on its loop for requests of up to 1 ms.

A wakeup costs as much as several requests. From two requests in each `cache.coalescing_delay`, a loop therefore polls the connections that send seldom at that interval.
Their misses share one fill, and their replies are written together. A connection that sends rapidly, such as one that waits for each reply in turn, is still served at once.

Buffers belong to shared pools, so an idle connection holds none. `crypto/tls` performs the handshakes, and `tlsconn` then protects the records of TLS 1.3 with AES-GCM in those buffers.
Other ciphers, and a client with a session cache, stay with `crypto/tls` and its own buffers.

## Overload

All protocols of a node share one admission controller, which measures how long reads wait in sockets and for a processor.
Callers stamp each write with their time, and the kernel dates the last one that a socket has received, so a delay in the caller or the network does not count.

| the queue | the node |
| --- | --- |
| is short, steady or draining | serves reads in their order. |
| stands above 10 ms, and its delay keeps rising until it has doubled or grown by 150 ms | defers reads that have waited over 5 ms, and serves them by path and newest first as far as its capacity goes. Hedges come last, and a read that has been deferred for 650 ms first. The paths that are shed last stay in order, if they are at most 40% of the reads and wait under 150 ms. |
| of deferred reads stops growing, as after a stall or with a fixed set of callers | serves all of them, and returns to their order. |
| of deferred reads keeps growing for 600 ms | refuses them. It then sheds by path, without a lookup, until about a second after the excess has ended. |

Paths are shed in the order of their `weight`, the lowest first, and then of their budget, the loosest first. A read counts as the last of its paths in that order.
The *marginal* path is the one that the capacity reaches in part. Its reads are refused after a wait of 10 ms, and some of its misses after 7.5 ms. Paths that are shed before it
get only idle capacity, and the others are served even when late. The marginal path moves up if those wait over 20 ms (150 ms for the last one), and down if capacity is idle.

Before any refusal, replies ask callers to move reads. Once the queue has stood for 150 ms, the node's *excess* share rises by at least an eighth of the rest in every 50 ms, and it falls
within about 6 s without a queue. A caller moves the difference between two nodes' shares: to the shard's other caches, and then to the nearest region. A node that sheds gets none.
Another region gets diverted reads and hedges only if it has answered a probe in the last 4 s.
The Go client, forwarding caches and fills all route this way.

A node refuses only reads, so streams and commits keep their share of the processors. Reads and fills carry their deadline, so no node works for a caller that has given up.
Redis and HTTP replies keep their order, so those reads are not deferred: a backlog of pipelines is refused once it has stood for 100 ms.

Replicas and view builders apply the same rule to fills. A cache has at most 1,024 fills in flight for each stream, and 65,536 keys waiting. It refuses the excess as `overloaded`, and never sends it to the source.

Every role reserves a read's values from a [budget](../../docs/operate/configuration.md#fixed-limits) before it copies them, and holds the reservation until the reply is written.
A full budget refuses only reads above 128 KiB. Streams, commits and Raft messages are never charged to it.
From a quarter of it on, a Redis pipeline reads its values beyond 128 KiB one command at a time, whenever its socket has space.
