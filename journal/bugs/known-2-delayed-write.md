# A write that the network delayed overwrote a newer one (narrowed)

- **Found by:** an independent test (model-labelled), area histories.
- **How it showed:** a proxy held a `SET` for 5 s, and an `FCOMMIT ID` without `EXPIRES` for 130 s. The client timed out, closed, and wrote a newer value elsewhere. Both then committed.
- **Cause:** the ordering deadline starts on the cache's host, and the source forgets an ID after 100 s.
- **Fix:** a write expires at once if it follows 2 s of silence on its connection and the client has already closed. That is how a write arrives that TCP has retransmitted, or a proxy has released, after its client gave up.
- **Test:** `TestWriteThatArrivesWithCloseAfterSilenceHasExpired` in `internal/transport/delivery`.
- **Cost:** one `poll` for a write that follows such a silence. A client that is idle for 2 s, and then writes and at once closes or half-closes, can get `UNAVAILABLE`.

## What remains
The end of the stream can arrive after the check, or never. Take two executions. In the first, a client sends `SET k old` at 0 s, the network holds it, the client
gives up, and its `SET k new` elsewhere is acknowledged at 3 s. In the second, that write is another client's, and this client sends `SET k old` at 5 s and waits.
Every node receives the same bytes at the same times in both, with the connection still open. The second write must commit, so the first does. The same holds for
an ID that the source has forgotten. Only a time from the client, which is `EXPIRES`, or a condition tells them apart.

## Review

Model-labelled, by a model that did not write the text above. The argument holds. A longer retention of IDs only moves the pair to that time, and an unlimited one needs unlimited storage.
The half-closed and the slow pipeline each have [a failed](half-close-behind-backlog-overwrites-remainder.md) [attempt](slow-pipeline-hides-close-remainder.md) too.
