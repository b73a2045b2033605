// Package delivery is the last hop of Redis and HTTP clients. It knows the earliest time at which a
// request can have reached the host, and it resets a connection rather than let it start or retransmit
// a reply whose answers have left their budget.
//
// Invariants, each with the test that checks it:
//
//   - An arrival time is never late, whether the input waited in the accept queue or in the socket
//     (TestWaitInKernelCounts), and an idle period does not make it early (TestIdleTimeDoesNotCount).
//   - Input that a full socket can have held back past the ordering deadline never commits
//     (TestOverdueBacklogEndsWrites in packages resp and httpapi).
//   - A close behind a backlog is revealed within a round trip of the next output (TestProbeRevealsCloseBehindBacklog).
//   - The clock is read after every step of a write but the system call itself (TestExpiredReplyIsNotWritten,
//     TestPauseDuringWriteSendsNothing).
//   - Bytes that the peer has not acknowledged at their expiry are discarded, also after Close
//     (TestUnreadReplyIsDiscarded). So are all at the end of the process (TestKilledProcessSendsNoFurtherOutput).
//   - A peer that has received its replies is never dropped (TestDeliveredReplyKeepsConnection).
//   - The kernel has a timeout of its own, for the time in which the process is stopped
//     (TestKernelTimeoutFollowsExpiry).
//
// Output that the kernel has accepted expires only on Linux.
package delivery
