// Package write carries transactions from a cache to the source's leader. It holds every end of
// wire.ServiceCommit: the Forwarder of a cache, the Relay of a gateway and the scheduler of a member.
//
// A Forwarder has two lanes, interactive and bulk. Each is a session that numbers its batches and sends them on the
// leader's credit. The source applies a session's batches once each and in that order, so after a change of
// route the Forwarder may send them again, through any gateway, to any leader. A Relay only merges frames. The
// scheduler gives interactive batches priority, and cancels those that have expired or that it cannot commit soon.
//
// A deadline crosses a link as a timeout that counts from a probe of the receiver, so no delay extends it.
//
// Invariants, each with the test that checks it (those with a Raft group are in package source):
//
//   - A transaction takes effect at most once, and those of one Sequence in the order of their submission, including
//     those whose outcome is unknown (TestSequencesSurviveRandomFaults, TestSequencesSurviveGatewayFaults).
//   - A transaction takes its position in the commit order by its deadline or never (TestConvertedDeadlineIsNeverLater,
//     TestTransactionStartsByItsDeadlineOrNever, TestDelayedWriteNeverOverwritesLaterOne). If the leader's clock has stood still,
//     it follows no transaction that was sent a round trip after that deadline (TestFrozenLeaderOrdersNoExpiredCommitBehindLaterOne).
//   - The first attempt of a write does not overwrite what its client wrote after a retry through another cache, whether
//     the cache or only the connection has ended (TestAbandonedWriteNeverOverwritesLaterOne, TestRetryWaitsForHeldAttempt),
//     or through the same one (TestAbandonedWriteIsNotOrderedBehindAnotherConnection).
//     That holds behind a backlog too (TestOvertakenWriteBeforeBacklogCommitsOnlyIfOpen). Hot keys still commit, within
//     a round trip of the slowest cache that writes them (TestHotKeysCommitThroughEveryCache).
//   - OutcomeUnavailable means that no attempt can commit, and every result arrives within 2.5 s (TestTimeoutOutcomes),
//     or 2.8 s if a distant cache's batch is held.
//   - A slow Database causes no resend (TestAcknowledgementsResumeAfterStall).
//   - Queues are bounded in bytes and time (TestFullQueueRefusesAtOnce, TestOverloadKeepsGoodputAndLatency).
//   - Bulk transactions never wait in front of interactive ones (TestBulkFeedDoesNotDelayCheckout), and
//     lag slows them without stopping them (TestLagSlowsBulkFeed).
//   - Writes are limited to what the fleet can apply (TestWritesFollowWhatCachesCanApply, TestFeedBeyondCapacity in
//     package simulation), but not by the network or one node (TestUnrelatedDelayDoesNotSlowBulkFeed, TestOneSlowCacheLimitsNoWrite).
package write
