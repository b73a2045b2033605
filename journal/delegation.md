# Passing reads to a current cache

**Problem.** A restarted cache answered `PING` and refused reads for some milliseconds, in every restart. One that resumed from a pause did the same. One that was cut off
passed every health check, so a balancer sent it a third of the reads. The Go client fails over by itself; a stock client cannot.

The missing fact is whether a lag is the cache's own. Its stream looks the same in a source outage.

| Option | Outcome |
| --- | --- |
| Retry each refusal on a peer | Not built. In an outage it doubles the load, and adds a round trip to each refusal. |
| A flag that a start or a detected pause sets | Not built. It misses a cache that loses only its upstreams, and needs a timeout to end. |
| Delay the listener until the stream is current | Used only for the settings: a request that was authorized under unconfirmed credentials must not wait and then be served. It does nothing for a pause. |
| Ask the peers for their age while the stream lags | Chosen. It costs a healthy cache one timer. The status call that ranks upstreams already carried the fact. |

A survey starts at the lag threshold, so in an outage it has concluded before a budget of 2 s ends, and no refusal waits (`TestSourceOutageDelegatesAndDelaysNothing`).
Its result expires, so a pause needs no detector: afterwards there is no result, and reads wait for one. With a budget of 1 s, refusals can wait up to about 100 ms at the onset of an outage.

A delegated reply is taken whole or not at all, and is never stored. The lagging cache may be on another history, and the peer's rows must not meet its window.

## Health checks
A cache that hears nobody cannot tell a partition from the death of all others, but both differ from a source outage, which silences no cache. So it fails its checks when it is
stale and in a minority of its region, or stale beside a fresh cache of its shard. A region that is cut off as a whole keeps passing: its balancer would otherwise have no backend for
the paths that are still fresh or degraded. `PING` keeps succeeding, because client libraries discard connections for it.
