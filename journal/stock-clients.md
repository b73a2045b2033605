# Dead, stale and removed caches, for stock clients

## Problem
`CLUSTER SLOTS` was the topology, so it listed a killed cache for ever.

## Detection
| option | outcome |
| --- | --- |
| The source edits the topology | Rejected: it must work with the source down. |
| Gateways list their subscribers | Rejected: small clusters have none, and a cache needs the lists of all. |
| Each cache probes all others | Rejected on paper: 400 probes a second each, at 200 caches. |
| Each cache polls the neighbors at distances of 1, 2, 4... for all that they have heard | Chosen: 28 polls of 2.5 KB a second at 200 caches. A killed process adds one round. |

Ages count from the request, as for watermarks; counted from the reply, a dead cache's report would circulate for ever. Three rules keep
clients from piling up on one cache: staleness is relative to the shard, it must last 1.5 s, and a cache without watermarks or a majority distrusts silence.

### A kill needs no timeout
With a timeout of 2.5 s, go-redis took 61 s to recover, and the test passed because it only waited. go-redis fetches the slots after a failed series of dials, which takes 400 ms,
but only as many times as its pool has connections. Eight callers on three cores used them up before the cache was omitted. The first measurement had one caller.

A neighbor now holds each poll instead of the poller sleeping, so the poller sees a closed connection at once. A refused redial becomes a report, which ends the held polls
wherever it arrives. The next report of a live cache overrides it. Probing every cache at each `CLUSTER SLOTS` was rejected on paper: 200 dials for each client.

| client, three runs | recovery after a kill, s | failed commands | before, one run |
| --- | --- | --- | --- |
| go-redis, 8 callers | 0.5, 0.5, 1.0 | 0, 0, 8 | 61.2 s, 4,648 |
| rueidis, 8 callers | 1.6, 1.1, 0.8 | 8, 8, 8 | 2.7 s, 8 |
| redis-py 7.4 | 0.1, 0.1, 0.1 | 0, 0, 0 | 2.4 s, 191 |
| redis-py 4.3.4 | 1.1, 1.2, 1.1 | 0, 0, 0 | 3.2 s, 1 |
| node-redis | 6.0, 6.0, 6.0 | 3, 2, 2 | 5.7 s, 3 |

In the same runs, a paused cache was omitted after 2.2 to 2.4 s with the source down, and a stale one 1.9 to 2.2 s after its budget ended.

## Removal
The interface forbids `MOVED`, the only signal that every client follows. Closing connections early costs what the stop costs: node-redis
fails its commands in flight, and rueidis its writes. So each client gets the hint that it has: `SMIGRATED` for node-redis, one `-READONLY`
for go-redis and one `-LOADING` for rueidis. redis-py repeats a command after a closed connection by itself.

go-redis first got only `SMIGRATED`, which it asks for, and the test mostly passed. With default options it ignores that push, and its reload after a failed
dial usually won the race against its last retry. The test now also requires that the hinted clients have left before the stop.

In a pipeline, go-redis fetches the slots for no error but `MOVED`. It does so every 60 s by itself, so the command that removes a cache now waits for that.
A rueidis that only writes has no timer, and repeats a write only after `MOVED`. Nothing within the interface moves it without a loss, so the command names the cache as still in use.

`LOADING` and `READONLY` are additions to the interface's list of error prefixes. They go only to those two libraries, which hide them by default, and the command is not run.

One run on three caches, before kills were reported, with default options and one command in flight for each client:

| client | recovery after a kill | failed commands | failed commands in a removal |
| --- | --- | --- | --- |
| go-redis 9.24 | 2.1 s | 3 | 0 |
| rueidis 1.0.80 | 2.5 s | 1 | 0 |
| redis-py 4.3.4 | 2.2 s | 0 | 0 |
| redis-py 7.4 | 2.1 s | 95 | 0 |
| node-redis 6.4 | 6.0 s, of which 5 s are its own timer | 3 | 0 |

## Replicas
go-redis now prefers `CLUSTER SHARDS`, which listed no replicas. node-redis with `useReplicas` could not connect at all: it closes a master's
connection when the same address appears as a replica. Another spelling of the host would break TLS names, so it gets another spelling of the port.

## Error prefixes
go-redis repeats a command after `LOADING`, `READONLY`, `CLUSTERDOWN`, `TRYAGAIN`, `MASTERDOWN`, `NOREPLICAS` and `ERR max number of clients`; rueidis
after `LOADING`, `CLUSTERDOWN` and `TRYAGAIN`; redis-py treats `NOAUTH`, `LOADING` and the client limit as connection errors; all follow `MOVED` and `ASK`.
Only `NOAUTH` could follow a committed write of a valid credential, so that case is now `NOPERM`.

## Rules of the slot map

`CLUSTER SLOTS` and `CLUSTER SHARDS` list each range's owner as its master, and the other caches of the shard as replicas. A client that reads from
replicas thus spreads a hot store over the shard. node-redis gets a replica's port with a leading zero, because it cannot use one address in both roles.

| event | the other caches | a client with default options |
| --- | --- | --- |
| A cache is killed | omit it at once, with or without the source, and divide its range | go-redis, rueidis and redis-py recover within 2 s, and node-redis after about 6 s |
| A cache is paused or cut off, or its host fails | do the same within 3 s | leaves when it next fetches the slots, which go-redis does every 60 s |
| A cache is past its tightest budget for 1.5 s, and another of its shard is not | omit it within a further second | node-redis leaves at once, and the others when they next fetch the slots |
| A cache is drained or removed, or stops with `node --shutdown-delay` | omit it at once | leaves before the cache is stopped, or repeats the request elsewhere |

A cache that loses its slots pushes `SMIGRATED` to clients that have sent `CLIENT MAINT_NOTIFICATIONS ON`, as node-redis does.
A drained, removed or stopping cache also answers one connection of go-redis with `-READONLY`, and one read of rueidis with `-LOADING`, without running the command. With their default
retries, both repeat the command and fetch the slots.

go-redis follows no hint in a pipeline, and leaves within 60 s by itself. `topology drain` and `topology remove` therefore wait up to 65 s until neither library
has used the cache for 2 s (`has_redis_clients` in `/v1/status`), and otherwise say that it is still in use. Two clients never leave by themselves, and can lose a command when the cache
stops: rueidis if it only writes, and node-redis with `useReplicas`.

A cache that has no recent watermark and hears at most half of its region assumes that it is the one cut off. It omits only caches that refuse its connections.
