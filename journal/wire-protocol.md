# Wire protocol

## Problem
Reads, commits and change streams cross four layers. The Go client must keep p99 under 10 ms while some of
its calls (a cross-region commit, a wait for a session floor, an escalation) take 80 to 500 ms.

## Options
These were decided on paper, before any cluster ran.

- **RESP for the Go client.** One protocol fewer, but replies keep their order, so one slow call delays every
  call pipelined behind it. With 1% of requests following their own write, that alone sets p99. Rejected.
- **gRPC.** Out-of-order replies, but several allocations and goroutine switches for each message. Rejected.
- **Length-prefixed frames with call IDs, on every link.** Chosen. The client's Read is the same call that a
  cache sends to a replica, so hedging, ejection and the age conversion exist once. It shares the Redis port,
  told apart by the first byte.

## Streams have their own connections
A subscription never shares a socket with reads, so a flood of fills cannot queue ahead of a watermark, and
TCP gives each subscriber its own back-pressure.

## One encoding of changes
Memory tail, disk log, stream frames and snapshots all hold `change.Batch`. A relay filters bytes without
building objects, and a 64 MiB tail is a few thousand pointers for the garbage collector, not a million.

## Head replicas are a flag, not extra nodes
`--replicas` counts per shard and region, so the first two replicas of a region hold every slot and feed the
others. View builders need that anyway: `price:X` and `stock:X` lie in different slots unless X has a hash tag.
The cost is that a head stores as much as a source member.

## Bypass is relayed inside a cache group
The starting design had each cache bypass for its own part of the shard and forward the other keys to their
owners. That needs two coverage ranges in each cache and ends hot-key spilling just when the cluster is in
trouble. Instead the first live cache of a group subscribes for the whole shard and serves the same Subscribe
call to the others. The source still sends each change once per region, over a tenth of the connections.
