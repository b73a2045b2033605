# After two caches restarted, the clients' dials kept their shard down

- **Found by:** an independent test (model-labelled).
- **How it showed:** at 38% of the hosts' packet rate, with queues of 1 s, no read was fresh 80 s after the restart, even at a twentieth of the load. Five of six packets belonged to dials.
- **Cause:** a dial opened a new socket every 250 ms, was discarded after 3 s, and any failed read cut its backoff to 100 ms.
- **Fix:** a client leaves the repetition of a SYN to the kernel. After a timeout it backs off with jitter, whatever its reads, and the next handshake has 10 s ([the design](../recovery-load.md)). The same script stayed 100.0% fresh.
- **Test:** `TestCallsDoNotShortenBackoffAfterTimeouts`, `TestReturnedNodeEndsBackoffOfItsRegion` and `TestSaturationOfNetworkEndsWithItsCause`.
- **Cost:** by the constants, a client reconnects up to 1 s after a partition instead of 250 ms, and up to 5 s later still if it has lost ten caches and none of the region answers first. A node's pool waits up to 1 s.
