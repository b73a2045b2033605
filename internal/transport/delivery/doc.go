// Package delivery enforces the last hop of Redis and HTTP reads: a connection is reset rather than
// allowed to send or retransmit a reply whose answers have left their budget.
//
// Invariants, each with the test that checks it:
//
//   - No write starts after its expiry (TestExpiredReplyIsNotWritten).
//   - Bytes that the peer has not acknowledged at their expiry are discarded, also after Close
//     (TestUnreadReplyIsDiscarded).
//   - A peer that has received its replies is never dropped (TestDeliveredReplyKeepsConnection).
//   - The kernel has a timeout of its own, for the time in which the process is stopped
//     (TestKernelTimeoutFollowsExpiry).
//   - Input is shed only from a lasting backlog that other connections cause (TestOnlyLastingBacklogIsShed).
//   - An event loop never blocks and loses no event (TestBlockedConnectionDoesNotDelayItsLoop,
//     TestNoInputIsLostBetweenLoopAndGoroutine).
//
// Without a Linux TCP socket only the first holds, together with a write deadline.
package delivery
