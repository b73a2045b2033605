# Health from what clients get

**Problem.** [The diagnosis](monitoring.md) started from the ages of nodes. A delay between builders and caches, or from caches to the
source, left every finding silent while a path or all writes failed. The page reloaded by `meta refresh`, which keeps the old page on the
screen for as long as the request hangs.

**Choice.** A path's state is the worse of its counted outcomes and the outcome that its age predicts. Causes are attached afterwards, and
a path without one gets `unknown cause`. Writes are judged by their outcomes, and without traffic by the pings of the commit link.

Two samples a second apart cannot see a client that fails once in 2.4 s, nor say when a constant delay began. So caches and source members
now sample their own counters every second, without the process collector. `status` needs one request for each node, and no pause. A
synthetic read or write was not built: it needs data access, which a monitoring credential lacks.

The page got a script, because nothing else can notice silence. In Chromium it said "Not live" 4.0 s after a proxy began to drop its
traffic, and 3.1 s after its node was paused.

**What was wrong at first.**

- Every new client's first commit is refused in order to fetch the cache's time, and was counted as `unavailable`. It is now `expired`.
- Keys that a cache could not forward to their shard were not counted as refusals at all.
- `FreshpathWriteBackPressure` stopped firing once credits moved the queue to the leader. Its gauge now includes sent transactions.
- `no_token` does not prove that the cap is reached. The finding and the alert now also need a member that uses half of its share.

**Limit.** For 5 s after a repair, the refusals in the window keep a path red, with `unknown cause`. Refusals that only a front end or a
client makes, for an answer that expires on its way, are not counted.
