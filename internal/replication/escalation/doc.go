// Package escalation caps the reads that reach the source. It holds both ends of wire.ServiceEscalation:
// a Server on each source member, a Client on each cache, and between them a Proxy on each gateway.
//
// Each member owns an equal share of max_rate as tokens. A token is free, held by one connection, or
// spent. A Client that is connected to members sends one key for each token that it holds, and refuses
// the other reads locally. A token is spent when its key arrives or its connection closes, and is free
// again a second later. No token expires by time, so no delay can bunch arrivals.
//
// Invariants, each with the test that checks it:
//
//   - A member's arrivals in any one second do not exceed its share, and the shares sum to max_rate
//     (TestLedgerCapsArrivals, TestCapHoldsThroughDelaysAndRestarts).
//   - That holds however late a member learns of a change of the members (TestCapHoldsWhileMemberMissesChange,
//     TestCapHoldsWhileMemberLoadsSettingsSlowly).
//   - Under contention paths get tokens in proportion to their weights, and reads of low priority get
//     what they leave (TestLedgerSharesByWeight, TestLowPriorityComesLast).
//   - Without a token a read is refused within 50 ms, and with one it ends within 500 ms
//     (TestRefusalDeadlines).
//   - Concurrent reads share calls, but not their floors (TestConcurrentReadsShareKeys, TestHighFloorDelaysNoOtherRead).
package escalation
