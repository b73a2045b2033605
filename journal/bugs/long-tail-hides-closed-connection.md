# The first `SET` of a closed pipeline overwrote a newer write, because its tail hid the close

- **Found by:** an independent test (model-labelled), area histories.
- **How it showed:** a cache was paused for 0.6 s. A client sent a `SET` and 1 MB of further ones, timed out, closed, and wrote a newer value elsewhere. The old value won in 10 of 10 rounds.
- **Cause:** the FIN waited in the client behind the tail, so the cache confirmed the write. Only a reply provokes a reset, and the first reply was that of this write.
- **Fix:** a connection counts as closed if it has a backlog, its cache has heard nothing from the leader for a round trip plus 250 ms since the write was sent, and its client has acknowledged no output since. The script now loses 0 of 5.
- **Test:** `TestOvertakenWriteBeforeBacklogCommitsOnlyIfOpen` in `internal/write`.
- **Cost:** after such a stall, a live pipeline that exceeds the socket gets `UNAVAILABLE` for its overtaken writes in flight. If the previous leader kept working during the stall and was then replaced, all of those count as overtaken. One clock reading for each write to a socket.
- **Since replaced:** the probe of long-tail-hides-closed-connection-remainder.md has replaced the stall detector, with its costs. The script still passes.

## Options
Six healthy pipelines of 40,000 `SET`s over 5,000 shared keys, with regions 60 ms apart, in one run each:

| a backlog counts as a close after | refused |
| --- | --- |
| no reply on the connection for the usual reply time plus 100 ms | 69,305 of 480,000 |
| no result on the cache for that time plus 250 ms | 3,331 of 560,000 |
| no frame from the leader for a round trip plus 250 ms (chosen) | 0 of 800,000 |
