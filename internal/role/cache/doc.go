// Package cache is the cache role: it answers reads from memory, within each path's budget.
//
// A dataset (the base tables, or one view) follows one change stream and updates its resident entries in
// place, so one watermark renews them all. It always keeps a window of the changes that its replicas lack,
// and patches each fill from it, so their lag changes nothing but the window's length. ReadResident answers
// hits without a lock. For the other keys, selectAction chooses between a wait for the stream, a fill, an
// escalation and the policy.
//
// Invariants, each with the test that checks it:
//
//   - An answer is the source's state over its whole validity interval, its as-of is at or above the floor and
//     equal for the keys of a group, and its age is never understated (TestAnswersMatchModelUnderFaults).
//   - An entry of the current generation is valid from its ValidFrom through the stream's position,
//     however a fill interleaves with changes, evictions, gaps and truncations (TestFillInterleavings).
//   - Lagging replicas cause no escalation and no further fill (TestLagCostsNoMoreThanHealth).
//   - No floor, real or not, causes an escalation in a healthy cluster (TestFloorsCauseNoEscalation,
//     TestImpossibleFloorIsRefusedWithoutEscalation).
//   - An outage sends no read to replicas that cannot answer it (TestSourceOutageAppliesPolicyAndRecoversWithoutRefill).
//   - One session's floor does not spread to others (TestFetchForFloorDoesNotRaiseOtherFloors).
//   - Every read ends within lookup.MaxDuration (TestSilentReplicasBoundEveryRead).
//   - A hit allocates nothing (TestHitDoesNotAllocate).
//
// Lock order: the store's lock, then Cache.goroutineMutex. Neither is held while waiting.
package cache
