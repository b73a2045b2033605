# A half-closed pipeline with a backlog overwrites a newer write, unless its cache sees a stall (open)

- **Found by:** the author of half-close-behind-backlog-overwrites.md, on a slow link. A review found that it needs no fault. Both are model-labelled, area histories.
- **How it shows:** on a healthy cluster, a client sends a `SET` between 16,000 others, calls `shutdown(SHUT_WR)`, and writes the key through another cache without reading its replies.
  The old value wins in 5 of 5 rounds. The first `SET` of a pipeline does the same on a link to the source that always takes 600 ms. The half-closed client can still receive the write's `OK`.
- **Cause:** the cache cannot tell two executions apart. In both, a connection sends a `SET` and more than the cache reads ahead, and another connection then writes the key.
  In the first, the sender has half-closed, and made that write itself. In the second, it waits for its replies, and another client made the write.
  The FIN stays in the sender's kernel behind the unread input, and that kernel acknowledges a probe in both, so every segment is the same. The first write must be dropped, and the second is a healthy pipeline on a hot key.
- **Fix:** none. Refusing both would fail every long pipeline on shared keys. Reading ahead to the FIN separates them for a finite tail, but each confirmation would need a further send buffer
  of input (4 MB by default on Linux, and of a size that the cache does not know), all of whose deadlines would start to run. That was rejected on paper.
- **Test:** the expected failure in `test/knownbugs`, and the case "link always as slow" of `TestStalledWriteBeforeBacklogCountsAsAbandoned`.
