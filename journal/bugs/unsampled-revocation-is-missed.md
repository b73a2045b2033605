# The leader's sample missed a revocation that was made without the source

- **Found by:** a review (model-labelled), as the remainder of [the collection at each change](revoked-token-adds-credential-after-partition.md).
- **How it showed:** one cache of 40 ran and saved a revocation while the source was down. When the source returned, the token added an admin credential, which stayed.
- **Cause:** the leader asked 16 nodes besides the members. The cache passes the revocation on only through its upstreams, which were down, or to one random node a second.
- **Fix:** the leader asks every node. The token then added nothing in 10 rounds. Concurrent changes share one call to each node, but only one that has begun after their arrival.
  At most 512 calls are open, and 1,000 start in a second, so that Raft keeps its descriptors and its turns. Each call has its own 2 s, so silent nodes do not use up the time of those behind them.
  [The retry of an overtaken change](silent-node-starves-token-changes.md) still asks only 16, for 2 s after all were asked. A token without admin access starts no collection, and a restore ends if its collection is canceled.
- **Follow-up:** [drained nodes](drained-node-revocation-is-missed.md).
- **Bound:** a collection ends after 8 s, which takes over 1,500 silent nodes, or about 400 under `ulimit -Hn 1024`. The nodes that are left count as unreachable.
- **Test:** `TestConcurrentCollectionsAskEveryNodeOverBoundedConnections` and its neighbours, with 835 simulated nodes.
- **Cost:** with 64 nodes on four busy cores, and before the limit on the rate, a change took about 100 ms of the leader's CPU time instead of 40 ms. Twelve concurrent revocations with 25 paused caches were all stored,
  and the commands ended after 25 and 26 s instead of 22 s. The rate adds 0.8 s to a change among 835 nodes. No real fleet of that size has been measured.
- **First attempt:** each retry asked all responsive nodes, and the commands added only 2 s to `--timeout 10s`. In one of two runs, 3 of those 12 revocations were not stored.
