// Package stream is the Subscribe call that every layer offers: whole transactions in commit order,
// with watermarks in band, and snapshots for subscribers that the log no longer reaches.
//
// A Publisher serves a Feed. A Follower selects an upstream by its measured age, applies its stream to
// a Sink, and publishes the result in a Tracker. Each segment names the index range that it covers, so
// a gap ends the subscription and is never skipped silently. So does an upstream whose freshness.Lineage
// is of another history (TestConflictingLineageIsReported).
//
// Invariants:
//   - No watermark is used without its settings (TestFollowerUsesNoWatermarkOfSettingsThatItLacks).
//   - An age that may omit the freeze of any node upstream is unverified (TestFrozenUpstreamsGiveNoVerifiedAge,
//     TestRelayPassesOnThatAnAgeIsUnverified).
//
// The package depends on no configuration, storage or metrics, so that a client can follow a stream too. Package
// streaming connects it to a node.
package stream
