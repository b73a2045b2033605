# A pipeline that was closed in a short stall overwrote a newer write

- **Found by:** the author of the first fix (model-labelled), area histories.
- **How it showed:** as long-tail-hides-closed-connection.md, with a pause of some tens of milliseconds and a client that closes at once: 3 of 3 rounds.
- **Cause:** the first fix inferred a close from a stall of over 250 ms. It missed every shorter one, and refused open connections after longer ones.
- **Fix:** a probe replaces the stall detector. Before a cache confirms an overtaken write of a connection with a backlog, it sends the client one byte, which a closed socket answers with a reset.
  The byte is part of a reply. A write that another connection of the same cache has overtaken is probed before it is sent, and otherwise challenged. The script now loses 0 of 3.
- **Test:** `TestOvertakenWriteBeforeBacklogCommitsOnlyIfOpen` and `TestOldestWriteBeforeBacklogNeedsOneProbe` in `internal/write`, `TestProbeRevealsCloseBehindBacklog` in
  `internal/transport/delivery`, and the `TestProbe` tests of both front ends.
- **Cost:** see below. The frames of `ServiceCommit` lose one field and gain three.

## Where the byte comes from
HTTP sends `HTTP/1.1 ` early, which gives nine probes for each request. The Redis protocol has no filler, and no byte that a success and an error share:

| case | source | cost |
| --- | --- | --- |
| The connection has had a reply in this pipeline | Its last 256 bytes are reserved. | They arrive with the next reply, at the latest by their own 3 s. |
| The oldest write has no reply before it | The start of its success: `+O`, `:` or an array's length. | If the write then fails, the connection is reset, and the outcomes in flight are unknown. |
| That write has a condition, so that it can conflict | None. | The overtaken writes of its batch get `UNAVAILABLE`. |

To make the last case rare, a write with a condition on its own key counts as overtaken only by a delete, because any other change fails the condition.
A batch whose first probe would use the prefix reserves its keys for up to 1 s, as does every second challenge. With the usual 50 ms, challenges repeated on a loaded host, and 4 of 12 pipelines ran out of probes.

A probe waits 1.5 minimal round trips plus 5 ms for the reset. It does not wait for the acknowledgement, which a client delays by 40 ms or more, and which a proxy gives in its place.
A reset that the network or a proxy delays for longer is the late close of known-2-delayed-write.md.

## Cost
Six pipelines of 40,000 `SET`s on three shared cores, in seconds, in one run each. None was refused, except where stated.

| keys | one region, before | after | regions 150 ms apart, before | after |
| --- | --- | --- | --- | --- |
| distinct | 1.2 | 1.1 | | |
| 5,000 shared, all caches | 1.2 | 1.2 | 6.1 | 6.0 |
| 10 shared, all caches | 0.8 | 1.2 | 5.0 | 5.9 |
| 5,000 shared, one cache | 1.5 | 1.9 | 5.0, 5.4, 5.8 | 6.7, 7.4 |

In the last case, 0% to 6% of the writes expired before, and 3% to 6% after: see long-pipelines-expire.md.

## Options
| option | outcome |
| --- | --- |
| Read ahead until the FIN | Rejected on paper. It needs more memory than the client's send buffer, and gives an endless feed no second proof. |
| Urgent data | Rejected on paper. A second urgent byte puts the first into the stream. |
| Only the prefix | Built first. Concurrent batches used up its two bytes. |
