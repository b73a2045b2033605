# The first `SET` of a closed pipeline overwrote a newer write, because its tail hid the close (narrowed)

- **Found by:** an independent test (model-labelled), area histories.
- **How it showed:** a cache was paused for 0.6 s. A client sent a `SET` and 1 MB of further ones, timed out, closed, and wrote a newer value elsewhere. The old value won in 10 of 10 rounds.
- **Cause:** the FIN waited in the client behind the tail, so the cache confirmed the write. Only a reply provokes a reset, and the first reply was that of this write.
- **Fix:** a connection counts as closed if it has a backlog, its cache has heard nothing from the leader for a round trip plus 250 ms since the write was sent, and its client has acknowledged no output since. The script now loses 0 of 5.
- **Test:** `TestStalledWriteBeforeBacklogCountsAsAbandoned` in `internal/replication/forwarding`, and `TestBacklogHidesCloseUntilOutput` in `internal/transport/delivery`.
- **Cost:** after such a stall, a live pipeline that exceeds the socket gets `UNAVAILABLE` for its overtaken writes in flight. If the previous leader kept working during the stall and was then replaced, all of those count as overtaken. One clock reading for each write to a socket.

## Options
Six healthy pipelines of 40,000 `SET`s over 5,000 shared keys, with regions 60 ms apart, in one run each:

| a backlog counts as a close after | refused |
| --- | --- |
| no reply on the connection for the usual reply time plus 100 ms | 69,305 of 480,000 |
| no result on the cache for that time plus 250 ms | 3,331 of 560,000 |
| no frame from the leader for a round trip plus 250 ms (chosen) | 0 of 800,000 |

## What remains
A client that closes such a pipeline without a stall, or in a shorter one. Take two executions. In the first, a client sends a long pipeline, closes it, and writes one of its keys elsewhere.
In the second it waits, and that write is another client's. Every node receives the same segments at the same times until the cache sends output or reads on. A passive rule that
refuses the first execution refuses the second, which is every pair of feeds with a common key, as in the first row above.

That does not rule out an active one. An independent check (model-labelled) revealed the close within 1 ms in two ways, neither of which is built:

- Send the start of the reply before the outcome, such as `HTTP/1.1 `, and confirm once it is acknowledged. A Redis reply has no byte that success and error share.
- Read ahead, up to a bound, until the FIN arrives. The deadlines of those writes then run, which widens long-pipelines-expire.md.
