# Callers without a credential exhausted a node's memory

- **Found by:** a model tester.
- **How it showed:** 14,000 connections with 65,000 bytes of a ClientHello each grew a cache from 49 to over 1,650 MiB.
- **Cause:** only descriptors limited the connections that had not authenticated.
- **Fix:** every listener [charges their input](../bounded-handshakes.md), and closes the oldest past 128 MiB. The same cache grows to 287 MiB.
- **Test:** `TestIncompleteHandshakesAreBoundedAndKeepNoClientOut` in `internal/security`, and `TestLargeChargesReplaceNoOrdinaryHandshake` in `internal/transport/descriptors`.
- **Cost:** beyond about 5,000 simultaneous handshakes on one port, the oldest are closed and must dial again.
