// Package workload generates the Betterfield mix against a Store, open loop and seeded, measures it
// second by second, and records a history for package history to check.
//
// A run is New, Driver.LoadCatalog, Driver.Run, Driver.ReadBack and Driver.Close. It uses only the
// time package and its Store, so it also runs inside a testing/synctest bubble.
//
// Invariants, each with the test that checks it:
//
//   - The requests have the shares, sizes and skew of the mix (TestMixMatchesSpecification).
//   - Arrivals do not depend on the Store's latency, and latency counts from the scheduled time
//     (TestSlowStoreDoesNotSlowArrivals). Commits that hang delay no read (TestHangingCommitsDelayNoRead).
//   - A run against a correct Store passes the checker, also on the data of an earlier run
//     (TestRunIsAccepted, TestRunOnExistingDataIsAccepted); one against a stale Store fails it
//     (TestStaleStoreIsRejected).
package workload
