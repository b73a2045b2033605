// Package cache is the cache role: it answers reads from memory, within each path's budget.
//
// A dataset (the base tables, or one view) follows one change stream and updates its resident entries
// in place, so one watermark renews them all. ReadResident answers hits without a lock. ReadPending takes
// each other key through the steps of selectStep: a fill, a wait for its floor, other upstreams, the
// inputs of a view row, and last the source. While the base stream lags, a bypass window extends the
// validity of a path's entries. docs/cache.md has the steps and their limits.
//
// Invariants, each with the test that checks it:
//
//   - An answer is the source's state at its as-of, which is at or above the floor, and its age is never
//     understated (TestAnswersMatchModelUnderFaults).
//   - An entry of the current generation is valid from its ValidFrom through the stream's position,
//     however a fill interleaves with changes, evictions and gaps (TestFillInterleavings).
//   - While a window is open, an entry of its tables is valid through the window's position unless it
//     has IsSuperseded (TestBypassKeepsLaggingPathFresh, TestTruncatedBypassProvesNothing).
//   - A healthy cluster escalates nothing (TestFloorsCauseNoEscalation), and an outage sends no read to
//     replicas that cannot answer it (TestSourceOutageAppliesPolicyAndRecoversWithoutRefill).
//   - One session's floor does not spread to others (TestFetchForFloorDoesNotRaiseOtherFloors).
//   - Every read ends within lookup.MaxDuration (TestSilentReplicasBoundEveryRead).
//   - A hit allocates nothing (TestHitDoesNotAllocate).
//
// Lock order: store.mutex, then Cache.goroutineMutex. Neither is held while waiting.
package cache
