// Package embedded is the source's own database: a deterministic state machine on a storage.Store,
// replicated by package consensus.
//
// The leader groups the batches of all forwarders into one log entry. Applying it gives each
// transaction the next commit index, whether it commits or conflicts. An entry without such a
// transaction takes one index too, so every entry advances the position, and the position depends only
// on the log. Rows, sessions, request IDs and the applied log index are written in one segment.
//
// No clock takes part in applying. The leader decides what is old enough to forget, by its own
// elapsed-time clock, and states that in the entry as a commit index.
//
// Invariants, each with the test that checks it:
//
//   - Results and rows depend only on the log, not on how it is split into Apply calls, nor on
//     restarts or snapshots (TestStateMachineMatchesModel).
//   - A request ID gets its first result and refuses a different transaction, until an entry expires it
//     (TestStateMachineMatchesModel), which takes commit.IDRetention (TestTimelineWithholdsExpiry).
//   - A session's batches apply once each and in order, even after the session has expired
//     (TestSessionOrder, TestExpiredSessionRejectsOldBatch).
//   - A batch applies only in its term (TestBatchAppliesOnlyInItsTermAndAfterItsPredecessor).
//   - No subscriber continues across the start of an epoch (TestDeclaredLossResetsEverySubscriber in package node).
//   - Two histories have different lineages at each index at which they differ (TestLineageTellsHistoriesApart).
//   - A watermark's moment is read before its index is confirmed, and it is published after that index
//     is applied (TestWatermarksCoverAcknowledgedWrites in package source).
package embedded
