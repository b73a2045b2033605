// Package escalation caps the reads and bypass requests that reach the source. It holds both ends of
// wire.ServiceEscalation.
//
// Each source member owns an equal share of max_rate as tokens. A token is free, held by one
// connection, or cooling. A Client sends one key or bypass request per token that it holds, and
// refuses the rest locally. A token starts to cool when its request arrives or its connection closes,
// and is free again a second later. No token expires by time, so no delay can bunch arrivals.
//
// Invariants, each with the test that checks it:
//
//   - A member's arrivals in any one second do not exceed its share, and the shares sum to max_rate
//     (TestLedgerCapsArrivals, TestCapHoldsThroughDelaysAndRestarts).
//   - That holds however late a member learns of a change of the members (TestCapHoldsWhileMemberMissesChange).
//   - Under contention paths get tokens in proportion to their weights (TestLedgerSharesByWeight).
//   - Without a token a read is refused within 50 ms, and with one it ends within 500 ms
//     (TestRefusalDeadlines).
//   - A bypass subscription needs a ticket, which costs a token and works once (TestBypassTickets).
//   - Bypass streams stay within max_bypass_bandwidth, tight paths first (TestBandwidthPrefersTightPaths).
package escalation
