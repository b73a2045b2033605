// Package history records what clients sent and received, and checks the six promises on that
// record. It shares no code with the system that it judges: it imports only the standard library
// and porcupine (TestPackageImportsNothingFromTheProduct).
//
// A Recorder writes a history to an io.Writer, and Check reads it back. Both work in memory and on
// the virtual time of testing/synctest. Check keeps the writes in memory and streams the reads.
//
// Invariants, each with the test that checks it:
//
//   - A history of a correct system is accepted, whatever its lag, refusals and indeterminate writes
//     (TestCorrectHistoriesAreAccepted).
//   - A history that breaks one promise is rejected for that promise (TestBrokenHistoriesAreRejected,
//     TestMixedBatchesAreRejected, TestWrongPagesAreRejected).
//   - Both hold when generators check against each other's logs, whatever the offsets of their clocks
//     (TestBrokenPromisesAreRejectedAcrossGenerators, TestClockBoundsContainTheTrueTime).
//   - A history with too few answers is rejected (TestInsufficientHistoriesAreRejected).
//   - A damaged file is an error, never a verdict (TestDamagedHistoryIsAnError, FuzzCheck).
//
// docs/evidence/testing.md describes the format, each check and its limits.
package history
