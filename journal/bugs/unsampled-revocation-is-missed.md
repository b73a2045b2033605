# The leader's sample misses a revocation that was made without the source (open)

- **Found by:** a review (model-labelled), as the remainder of [the collection at each change](revoked-token-adds-credential-after-partition.md).
- **How it shows:** one cache of 40 runs and saves a revocation while the source is down. The command names the other nodes. When the source returns, the token adds an admin credential, which stays.
- **Cause:** the leader asks 16 nodes besides the members. The cache passes the revocation on only through its upstreams, which are down, or to one random node a second.
- **Fix:** none has been tried.
- **Left to try:** ask every node. That takes a TLS connection to each for every attempt of a change, and its load on the leader of a large fleet has not been measured.
- **Test:** the expected failure in `test/knownbugs`.
