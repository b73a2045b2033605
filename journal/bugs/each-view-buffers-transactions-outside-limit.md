# Each view held its own copies of a large transaction, outside `builder.max_memory`

- **Found by:** a model tester.
- **How it showed:** 30 small views and transactions of 15 MB gave a live heap of 831 to 1,039 MiB under a limit of 64 MiB.
- **Cause:** each view's stream received and queued whole transactions without a common bound. Each evaluator also kept a pointer into its last one.
- **Fix:** the streams of [views with one path and input](slow-views-stall-unrelated-view.md) share a `stream.SharedBuffer` of 128 MiB. A transaction's size is unknown until its last part, so one stream at a time may exceed it.
  A stream that holds at most 1 MiB never waits. A pipeline drops its references after each batch.
- **What failed:** the buffer alone left 573 MiB, of which 428 MiB were applied transactions that the evaluators retained. With both, the script measured 189 MiB.
- **Not changed:** the scratch memory and the output of a transaction's fan-out are still bounded for each view.
- **Tests:** `TestFollowersShareOneBufferForLargeSegments`, `TestAppliedSegmentIsNotRetained`.
- **Cost:** while 96 MiB of transactions wait to be applied, a view that receives another large one waits too.
