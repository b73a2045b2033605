// Package consensus is the replicated log of the source role: go.etcd.io/raft with a durable log,
// a transport, snapshots, membership changes, and a restart rule for disks that are empty or old.
//
// One goroutine owns raft. A writer goroutine syncs the log and an applier goroutine feeds the
// StateMachine; each takes, as one batch, all the work that arrived while it was busy. A leader sends
// entries while it syncs them.
//
// Invariants:
//   - An entry is applied only after a majority has synced it, and is never lost while, at any time,
//     only a minority has lost data and not yet recovered (TestRandomFaults).
//   - A read index covers every entry that was applied anywhere before the call (TestRandomFaults).
//   - A member trusts its disk only if evidence outside it covers all that the member acknowledged.
//     Otherwise it follows the restart rule of package recovery (TestRolledBackMemberDoesNotVote).
//     Evidence of a host that the member has left is refuted (TestPreviousHostIsRefutedWithoutLeader).
//   - A recovery that can lose a committed entry needs the operator, and starts an epoch. A member sets
//     aside what it has committed and a later epoch lacks (TestDeclaredLostMemberDiscardsItsHistory,
//     recovery.HasEpochConflict).
//   - No raft message passes between two histories (admitMessage). A member gives up committed entries only
//     by recovery.DecideConflict, and a branch stops once it meets the other history
//     (TestOldSoleLeaderNeverReplacesMajority).
//   - A cluster starts only by Initialize, when every member is empty (TestEmptyMajorityDoesNotBootstrap).
//   - The StateMachine can be ahead of the log, but never behind its first entry.
package consensus
