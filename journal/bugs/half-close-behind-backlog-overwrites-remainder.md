# A half-closed pipeline with a backlog overwrites a newer write, unless its cache sees a stall (open)

- **Found by:** the author of half-close-behind-backlog-overwrites.md, on a slow link. A review found that it needs no fault. Both are model-labelled, area histories.
- **How it shows:** on a healthy cluster, a client sends a `SET` between 16,000 others, calls `shutdown(SHUT_WR)`, and writes the key through another cache without reading its replies.
  The old value wins in 5 of 5 rounds. The first `SET` of a pipeline does the same on a link to the source that always takes 600 ms. The half-closed client can still receive the write's `OK`.
- **Cause:** the cache cannot tell two executions apart. In both, a connection sends a `SET` and more than the cache reads ahead, and another connection then writes the key.
  In the first, the sender has half-closed, and made that write itself. In the second, it waits for its replies, and another client made the write.
  The FIN stays in the sender's kernel behind the unread input, and that kernel acknowledges a probe in both, so every segment is the same. The first write must be dropped, and the second is a healthy pipeline on a hot key.
- **Fix:** none. Refusing both would fail every long pipeline on shared keys. Reading ahead to the FIN separates them for a finite tail, but each confirmation would need a further send buffer
  of input (4 MB by default on Linux, and of a size that the cache does not know), all of whose deadlines would start to run. That was built and rejected: see below.
- **Test:** the expected failure in `test/knownbugs`, and the case "link always as slow" of `TestStalledWriteBeforeBacklogCountsAsAbandoned`.

## The attempt to read ahead
While a probe ran and the reader waited for space, the probe copied the socket's input into memory, up to 16 MiB and charged to the memory of replies. A FIN showed a close. Silence for a response time,
or 4.25 MiB of further input, showed an open client. At the limit, the present probe took over. That alone fixed neither this script nor that of link-stall-refuses-open-pipelines.md. Two more changes were needed:

- This script's write was never challenged, because output to a half-closed client moves the send time of its backlog. It had to count as sent when the input 4.25 MiB before it arrived.
- One dropped segment failed every probe for 2 s. A drop had to count as retransmitted after 512 KiB of further input.

Both scripts then passed, but longer pipelines became much worse. Each confirmation reads further ahead, and that input expires. These are the refused writes of three pipelines of 200,000 `SET`s (26 MB each),
whose keys another cache wrote once. The three builds ran once, concurrently, on four loaded cores.

| read-ahead | without a fault | link delayed by 600 ms for 0.5 s |
| --- | --- | --- |
| none | 0 | 20,807 |
| only after a stall | 0 | 125,482 |
| for every probe | 2,466 | 556,201 |

Six healthy pipelines of 100,000 `SET`s were refused nothing. With 18 of 60,000 and a round trip of 150 ms, two runs refused 0 and 28,072, against 5,807 and 0 without it.
