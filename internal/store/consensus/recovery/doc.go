// Package recovery decides when a member of the replicated log may rely on its disk, and which of two conflicting
// histories remains. It performs no I/O and reads no clock: each event of a Machine takes a View and returns Effects.
//
// Invariants:
//   - No committed entry is lost while only a minority has lost data and not yet recovered (TestModel*).
//   - A cluster starts only by Machine.Initialize, when every member is empty (TestModelOfGrowthAndEpochsIsSafe).
//   - Voters that can be a minority of a later membership start only on evidence or by Machine.Resume (the same test).
//   - A recovery that can lose a committed entry needs Machine.DeclareLost, and starts an epoch (TestTransitions).
package recovery
