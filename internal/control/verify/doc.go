// Package verify audits the answers of a live cluster from outside (journal/verify.md).
//
// For each table it follows a sample of slots from a source member into a reference, which knows each row at each
// commit index. The reference of a view is evaluated here, from the base tables. An answer must equal the reference at
// its as-of, and its age must cover the time since this process received the first commit above that as-of.
//
// Invariants:
//   - No verdict depends on a cache's clock, or on the agreement of two clocks (TestAgeMustCoverTheFirstLaterCommit).
//   - An answer that the reference cannot decide is counted, and is no violation (TestReferenceDecidesOnlyItsInterval).
//   - Nothing is written without Options.CanaryTable (TestVerifyAcceptsAHealthyClusterAndWritesNothing).
package verify
