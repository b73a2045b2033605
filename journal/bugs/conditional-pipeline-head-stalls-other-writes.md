# A pipeline that started with a conditional write delayed its cache's other writes

- **Found by:** an independent test (model-labelled), area histories. It was a regression from long-tail-hides-closed-connection-remainder.md.
- **How it showed:** three feeds with common keys start each pipeline with `SET NX`. Over 1,000 of their writes were refused in 8 s, and unrelated writes waited about 870 ms. Nothing was lost.
- **Cause:** that reply has no predictable byte, so the probe waited for its whole timeout, and the leader held the later batches of the lane.
- **Fix:** the write ends its batch, so its reply serves the probes of the next ones. That alone left 321 refusals and the same delay, because a batch is also challenged for waiting behind another.
  So a probe now fails at once if the writer has no byte and the reader's queue is full. The write then counts as closed, which drops it only if it is itself overtaken.
  In three runs the script had no refusal, and unrelated writes took at most 94 ms, as in its control.
- **Test:** `TestWriteBehindConditionalHeadIsProbedAfterItsReply` in `internal/write`, and `TestProbeWithoutPossibleOutputEndsBeforeItsTimeout` in `internal/frontend/resp`.
- **Cost:** one more batch for such a pipeline.
