// Package settings is the control plane: one Document with the configuration, the topology, the credentials
// and the cluster version, which the source stores as a row, and which every node keeps on its disk.
//
// The leader applies each Change with a version condition. Source members read the row, gateways or
// heads watch a source member, and all other nodes watch those, so the source's load does not grow with
// the fleet. A node whose upstreams are stale or unreachable also asks nodes at random.
//
// Invariants:
//   - No part of a node's stored Document ever returns to a lower version (TestStoreKeepsNewerParts).
//   - No version is issued twice, and a part that the source has lost returns to it from any node
//     (TestSettingsConvergeAfterTheSourceLosesAChange in package node).
//   - A node confirms a Document only once it is on its disk, and uses it even if it cannot be saved
//     (TestNodeThatCannotSaveUsesAndPassesOnSettings in package node).
//   - A node awaits its settings from its start until it has every change from before that start or, by its
//     volatile evidence, all that it has ever confirmed. A cache refuses reads meanwhile, so an old or empty disk
//     never brings back an old budget (TestCacheNeverReturnsToSettingsBeforeThoseItConfirmed in package node).
//   - A node that is told of a tighter budget or a revocation which it lacks, or that cannot parse the configuration,
//     awaits its settings again (TestCutOffCacheIsSuspendedByATighterBudget in package node).
//   - A node that lacks a change serves no client after its Document.ComputeFenceDelay
//     (TestCacheWithOldSettingsIsFencedOnEveryReadPath and TestFencedCacheTakesNoWrite in package node).
//   - A revocation that one node has taken without the source reaches every node, and the row
//     (TestRevocationWithoutTheSource in cmd/freshpath).
//   - An operator's Change never follows one that was stored after its sender connected
//     (TestDelayedChangeNeverFollowsALaterOne in package node).
//   - No Change leaves the source without half of its voters (TestRefusesUnsafeTopologyChanges).
package settings
