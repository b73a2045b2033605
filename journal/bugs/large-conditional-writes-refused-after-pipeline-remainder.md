# A conditional write of a pipeline gets `UNAVAILABLE` if the kernel drops a segment (open)

- **Found by:** the author of large-conditional-writes-refused-after-pipeline.md (model-labelled), area histories.
- **How it shows:** without a fault, a new connection sends a value of 1 MB, and then 300 conditional writes of 2 KB to a key that another cache also writes.
  One write was refused in 18 of 81 such pipelines, and in 20 of 81 before that fix. On one connection, 1 of 340 pipelines had a refusal.
- **Cause:** a drop while the receive buffer is locked can hide a close, and the oldest write has no byte for a probe if it has a condition. The first long pipeline shrinks the buffer below its window, and a duplicate counts as a drop too.
  A sequential write is exposed only to a duplicate during one of its reads, which no run has shown. Before Linux 6.2, `TCP_INFO` lacks the window, so the buffer stays locked.
- **Fix:** none. Avoiding the overflow means accepting the whole earlier window, several MB of writes whose deadlines then run (long-pipelines-expire.md). That was rejected on paper.
- **Script:** `test/knownbugs/testdata/history/large-conditional-writes-refused-after-pipeline-remainder/run`.
