# After two caches restarted, the clients' dials kept their shard down

- **Found by:** an independent test (model-labelled).
- **How it showed:** at 38% of the hosts' packet rate, with queues of 1 s, no read was fresh 80 s after the restart, even at a twentieth of the load. Five of six packets belonged to dials.
- **Cause:** a dial opened a new socket every 250 ms, was discarded after 3 s, and any failed read cut its backoff to 100 ms.
- **Fix:** a client leaves the repetition of a SYN to the kernel. After two timeouts in a row it backs off with jitter, whatever its reads, and a slow connect gives its handshake up to 10 s ([the design](../recovery-load.md)). The same script no longer collapses.
- **Test:** `TestCallsDoNotShortenBackoffAfterTimeouts`, `TestHandshakeBehindLongQueueIsNotDiscarded`, `TestReturnedNodeEndsBackoffOfItsRegion` and `TestSaturationOfNetworkEndsWithItsCause`.
- **Cost:** by the constants, a client reconnects up to a second or two after a partition, as the kernel repeats its SYN, instead of 250 ms. A node's pool waits up to 1 s.
