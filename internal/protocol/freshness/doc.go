// Package freshness is the arithmetic of the freshness promises. Every layer and the Go client use
// it. It performs no I/O, reads no clock and is not safe for concurrent mutation.
//
// Invariants, each with the test that checks it:
//
//   - An age is never smaller than the true age while every clock runs within MaxDrift of true time,
//     however long a message was queued (TestAgeIsUpperBoundAcrossLayers).
//   - An unknown age exceeds every budget (TestUnknownAgeIsRefused).
//   - A watermark is published only after its changes are applied, and one that was already seen
//     never gets younger (TestHistoryWithholdsUnappliedWatermark, TestHistoryKeepsFirstEstimate).
//   - A stamp lies inside the value's validity interval, at or above the session's floor
//     (TestStampStaysInsideValidityInterval).
//   - An unverified watermark never replaces a verified one (TestHistoryKeepsUnverifiedWatermarkApart).
//   - Only a degrade path answers past its budget (TestClassifyAge).
package freshness
