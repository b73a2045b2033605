# With regions 950 ms apart, writes to a shared key fail (open)

- **Found by:** the author of the first fix (model-labelled), area histories.
- **How it showed:** 6 of 12 writes of one key through three caches got `UNKNOWN` or `UNAVAILABLE`.
- **Cause:** see distant-hot-keys-get-unknown.md. A write that waits for another cache's confirmation can also pass its ordering deadline.
- **Fix:** none. The confirmation prevents a lost write, and the 3 s are part of the interface.
- **Test:** the expected failure in `test/knownbugs`.

## Two executions
A write reaches the leader just after another cache's write of its key. In one execution its client has closed meanwhile, and the other write is that client's next one. In the other it waits.
The leader receives the same until a message arrives that the cache has sent after it could know of the other write, and without synchronized clocks that takes a round trip.
The first execution must not order the write, so the second cannot before then. With the forwarding and the quorum, that makes three round trips.

The bound assumes that replication starts after the confirmation. A tentative entry in the Raft log would overlap the two, but stall every later entry until it is decided. It was not tried.
Probing the client, as in long-tail-hides-closed-connection-remainder.md, does not shorten the way from the cache to the leader.
