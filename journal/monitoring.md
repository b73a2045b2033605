# Monitoring without the source

**Problem.** `status` listed ages node by node. In an outage every node is old, so the list did not show which layer had failed.

**Choice.** The caller surveys every node's `/v1/status` and reports a failure at the highest layer that shows it. A diagnosis that nodes pass
down the streams was not built: it would be missing exactly when a stream is cut. Rates come from two samples a second apart, so a node runs no
sampler and pays nothing while nobody looks; the cost is that `status` and `explain` take a second. The page is rendered on the server and
has no script.

**What was wrong at first.**

- One ejected replica was listed as a cause of a path that only a view builder had made stale. Replicas now count only where a cache has no current one.
- Prometheus 2.34 got 401 from service discovery on a secured cluster until its `authorization` had an explicit `type: Bearer`.
- Real nginx found a broken promise in the HTTP API. With `proxy_cache_revalidate on` and the source killed, it served a reply labeled `fresh`
  4.02 s into the outage, on a budget of 4 s. Near the end of the budget a cache answered `If-None-Match` with 304 and `no-store`, and nginx
  then reused its stored reply's `s-maxage`. A 304 is now sent only with a lifetime. After that change one run had 641 hits, 392 of them on
  a value that had been overwritten, and none past the budget.
