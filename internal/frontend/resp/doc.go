// Package resp serves the Redis protocol, RESP2 and RESP3, over a service.Service.
//
// The commands of one socket read form a job with one service.Read. The connection's goroutine reads
// the batch and writes the replies itself while nothing has to wait. Otherwise the job joins a queue,
// and a goroutine, which exists only while the queue does, writes the replies in order.
//
// Reads start at once, before earlier commands have finished. Each is validated when its turn comes,
// against the session's floors and the clock, and is read again if it fails.
//
// Invariants, each with the test that checks it:
//
//   - Replies keep their order while commands overlap (TestPipelinedCommandsOverlap).
//   - GET sees the connection's earlier writes and not its later ones, and never goes backwards
//     (TestGetSeesEarlierSet, TestGetDoesNotSeeLaterSet, TestPipelinedGetsDoNotGoBackwards,
//     TestRandomPipelineMatchesSerialExecution).
//   - A label is computed when its reply is written (TestQueuedAnswerIsLabeledWhenWritten), and an
//     expired reply is not sent (TestClientThatDoesNotReadIsDropped).
//   - A key that is read again takes the other keys of its snapshot along (TestRepeatedKeyTakesItsSnapshotAlong).
//   - Every command is answered within 3 s (TestEveryCommandIsAnsweredInTime).
//   - A transaction is applied whole or not at all (TestRejectedTransactionWritesNothing).
//   - A batch of hits allocates nothing (TestHitsDoNotAllocate).
package resp
