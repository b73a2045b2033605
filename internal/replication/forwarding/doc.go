// Package forwarding carries transactions from a cache to the source's leader. It holds both ends of
// wire.ServiceCommit.
//
// A Forwarder is one session. It queues transactions in two lanes, interactive and bulk, and numbers
// each Batch when it leaves its lane. The source applies a session's batches once each and in that
// order, so the Forwarder may send any Batch again, to any leader.
//
// Invariants, each with the test that checks it (those with a cluster are in package source):
//
//   - A transaction takes effect at most once, and those of one Sequence in the order of their
//     submission, including those whose outcome is unknown (TestSequencesSurviveRandomFaults).
//   - OutcomeUnavailable means that no attempt can commit (TestTimeoutOutcomes).
//   - No attempt reaches the source after its ID is forgotten (TestAttemptDelayedBeforeCacheDoesNotCommitAgain,
//     TestRetryDelayedBeforeSourceDoesNotCommitAgain, TestRequestWithIDIsRefusedAfterLongPause).
//   - Every result arrives within 2.5 s (TestTimeoutOutcomes).
//   - Queues and unanswered batches have byte limits (TestFullQueueRefusesAtOnce).
//   - Bulk transactions wait on the cache, not in front of interactive ones at the source
//     (TestBulkFeedDoesNotDelayCheckout), and lag slows them without stopping them (TestLagSlowsBulkFeed).
package forwarding
