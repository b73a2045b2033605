# Idle members turned away caches that had no other upstream

- **Found by:** an independent test (model-labelled) saw a cache 10 s stale once. It repeated with two members up, the replicas paused, a `max_bypass_bandwidth` of 6 MiB, and caches that were restarted during a backlog.
- **How it showed:** both caches had no age for several seconds, while the members streamed nothing.
- **Cause:** a stream that ends while it waits for bandwidth closes its class on that member for 9 s, so that it does not return into the same shortage.
- **Fix:** a subscriber that is past its budget says so, and a class without streams admits it.
- **Test:** `TestBandwidthPrefersTightPaths` and `TestBypassStreamPastItsBudgetAsksAsStale`.
- **Cost:** in a lasting shortage, one such stream at a time uses each member's bandwidth.
