// Package loadgroup lets load generators on many machines make one run, with one timeline and one verdict.
//
// Each generator publishes immutable artifacts over HTTP and fetches those of the others. A fetch waits
// until the artifact exists, so it is also a barrier. The server is read-only: no request changes what
// a generator does. Throughout the run each generator probes every other's monotonic clock.
//
// Invariants, each with the test that checks it:
//
//   - The merged timeline and report count every request of every generator (TestRunIsMergedAndAccepted).
//   - An answer that only another generator's writes prove stale is rejected (TestStaleGeneratorIsRejected).
//   - A generator with other settings, or one that fails, fails the run (TestMismatchedSettingsAreRefused,
//     TestLostGeneratorFailsTheRun).
package loadgroup
