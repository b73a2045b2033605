# A long round trip counted as congestion

- **Found by:** the project, as a lead in [read-path-leads.md](read-path-leads.md). A review (model-labelled) gave it a script.
- **How it showed:** with 1.1 s between two caches, 900 Redis clients that each waited for their reply got `overloaded` for forwarded keys.
- **Cause:** a connection limits its open reads once nearly all replies take 1 s, and aims at 125 ms. Both figures included the round trip, which no limit shortens. By reading, a limit on a link of over 125 ms therefore never rose again while reads were refused.
- **Fix:** both count from the connection's lowest latency. [A part remains](sequential-clients-get-overloaded-remainder.md).
- **Test:** `TestRoundTripIsNoCongestion`.
- **Cost:** a connection that is dialed through a standing queue of others takes that queue for distance, until it sees a faster reply.
