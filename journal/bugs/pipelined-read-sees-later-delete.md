# A pipelined FGET or FRANGE saw the write that followed it

- **Found by:** a model tester.
- **How it showed:** with a replica 10 ms away, `FGET key` and then `DEL key` returned an absence and 1, in 84 to 98 of 100 pipelines.
- **Cause:** only `GET`, `MGET` and `EXISTS` held a later write. The write committed during the fill, and the window patched it into the read.
- **Fix:** every read holds a later write of its key, of its page's partition, or of its view's inputs.
  A labeled read holds it only until its lookup ends. If the answer then ages in the queue, its repeat may only renew an unchanged row.
- **Rejected:** holding the write until the read's reply is made, as for `GET`. A reply waits for earlier commits, so a connection that many callers share, as in the
  TypeScript package, would commit once per round trip to the source whenever view reads and writes alternate.
- **A regression of the first fix,** found by a model tester: it took every read before such a write for overtaken, and refused 99 of 100 aged reads of a busy key that the connection never wrote.
  Now only the keys, partitions and views that a submitted write has matched are.
- **Tests:** `TestEveryReadHoldsLaterWriteOfItsRows`, `TestRepeatOfAgedReadDoesNotSeeLaterWrite`, and `TestLabeledReadsDoNotSerializeCommits` for the rejected design.
  `TestPipelinedCommandsOverlap` had required the bug, and now writes another key.
- **Cost:** such a write waits for the fill, and so do the connection's later writes. That time counts toward their 2 s.
  A view row or a page that passes its budget behind earlier commits is degraded or refused if it has changed, and a later write of the connection could be the cause.
