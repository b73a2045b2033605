# `--allow-stale` skipped a paused head without naming it

- **Found by:** a review (model-labelled) of [the fix for drained heads](stale-backup-ignores-drained-head.md).
- **How it showed:** with the source down and one head paused, the export took the rows of another head, and its output did not mention the first.
- **Cause:** `listSnapshotNodes` ranked a node without a status at index 0.
- **Fix:** the command names each such node, with its error, on standard error. It still succeeds, because a host that is gone for good times out in the same way.
- **Test:** `TestStaleExportNamesAPausedHead` in `cmd/freshpath`.
- **Cost:** none.
