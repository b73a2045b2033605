package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/control/backup"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
	"github.com/betterfield/freshpath/internal/stream"
)

// maxHoldersPerPart bounds the size of a request's URL.
const maxHoldersPerPart = 3

var (
	errStoreClosed     = errors.New("its store is not open")
	errHistoryConflict = errors.New("the source members hold different histories, so the highest index can be that of outdated rows")
)

// indexRange has the lowest and the highest index of the shards in a snapshot.
type indexRange struct{ lowest, highest uint64 }

func (r indexRange) compareTo(other indexRange) int {
	return cmp.Or(cmp.Compare(r.lowest, other.lowest), cmp.Compare(r.highest, other.highest))
}

// planStaleSnapshot asks every source member and replica for its index. A drained or joining replica follows the
// source too.
func planStaleSnapshot(ctx context.Context, placement *topology.Map) (snapshotPlan, error) {
	replicas := &topology.Map{Nodes: slices.DeleteFunc(placement.ListAllNodes(), func(member topology.Node) bool {
		return member.Role != topology.RoleReplica
	})}
	nodes := slices.Concat(replicas.Nodes, listSourceMembers(placement))
	statuses, failures := fetchNodeStatuses(ctx, nodes)
	isOutage := !slices.ContainsFunc(statuses, hasCurrentRows)
	if isOutage {
		if err := checkStoresAreComparable(nodes, statuses, failures); err != nil {
			return snapshotPlan{}, err
		}
	}
	parts, merged := selectLatestParts(replicas, statuses)
	indexes := map[string]indexRange{}
	highestIndex := slices.MaxFunc(statuses, func(a, b node.Status) int { return cmp.Compare(a.AppliedIndex, b.AppliedIndex) }).AppliedIndex
	var plan snapshotPlan
	var best indexRange
	for i, member := range nodes {
		reached := indexRange{statuses[i].AppliedIndex, statuses[i].AppliedIndex}
		switch {
		case failures[i] != nil:
			plan.warnings = append(plan.warnings, describeSilentNode(member, failures[i]))
		case member.Slots != keyspace.AllSlots:
			// The configuration comes from the merging replica's own store.
			reached = indexRange{min(reached.lowest, merged.lowest), merged.highest}
		case statuses[i].UnservedIndex > highestIndex:
			// A head's store of an earlier release can lack a transaction, so any other store of that index is preferred.
			reached = indexRange{statuses[i].UnservedIndex, statuses[i].UnservedIndex}
		}
		if member.Slots.Covers(backup.GetSettingsSlots()) {
			indexes[member.Name], plan.nodes = reached, append(plan.nodes, member)
			best = slices.MaxFunc([]indexRange{best, reached}, indexRange.compareTo)
		}
	}
	plan.nodes = slices.DeleteFunc(plan.nodes, func(member topology.Node) bool { return indexes[member.Name] != best })
	for i, member := range nodes {
		if isOutage && statuses[i].AppliedIndex > best.highest {
			plan.warnings = append(plan.warnings, fmt.Sprintf("%s has later rows of slots=%s, at index=%d, which are not saved: "+
				"another shard is too far behind", member.Name, member.Slots, statuses[i].AppliedIndex))
		}
	}
	if slices.ContainsFunc(plan.nodes, func(member topology.Node) bool { return member.Slots != keyspace.AllSlots }) {
		plan.parts = parts
	}
	return plan, nil
}

// checkStoresAreComparable fails if the highest index in statuses may not be that of the most recent data.
func checkStoresAreComparable(nodes []topology.Node, statuses []node.Status, failures []error) error {
	if slices.ContainsFunc(statuses, isWaitingForOneHistory) {
		return fmt.Errorf("%w: %s; stop each member and replica whose history is not to be saved",
			errHistoryConflict, describeAppliedIndexes(statuses))
	}
	for i, status := range statuses {
		// A node without a cluster ID has no rows.
		if withheld := node.FindUnverifiedTokenError(failures[i]); withheld != nil && withheld.ClusterID != "" {
			return fmt.Errorf("%s may have the most recent data: %w", nodes[i].Name, failures[i])
		} else if status.IsStoreClosed && status.ClusterID != "" {
			return fmt.Errorf("%s may have the most recent data: %w; to take older data from another node, stop it",
				nodes[i].Name, errStoreClosed)
		}
	}
	return nil
}

// selectLatestParts gives each part of the slots the replicas with its highest index. statuses starts with those of
// replicas.Nodes.
func selectLatestParts(replicas *topology.Map, statuses []node.Status) (parts []stream.Part, indexes indexRange) {
	indexes.lowest = math.MaxUint64
	for _, slots := range replicas.DivideByReplicas(keyspace.AllSlots) {
		part, highestIndex := stream.Part{Slots: slots}, uint64(0)
		for i, replica := range replicas.Nodes {
			switch index := statuses[i].AppliedIndex; {
			case !replica.Slots.Covers(slots):
			case index > highestIndex:
				part.Holders, highestIndex = []topology.Node{replica}, index
			case index == highestIndex && len(part.Holders) < maxHoldersPerPart:
				part.Holders = append(part.Holders, replica)
			}
		}
		parts, indexes = append(parts, part), indexRange{min(indexes.lowest, highestIndex), max(indexes.highest, highestIndex)}
	}
	return parts, indexes
}

func describeSilentNode(member topology.Node, failure error) string {
	return fmt.Sprintf("%s has not answered, and may have more recent data: %v", member.Name, failure)
}

func isWaitingForOneHistory(status node.Status) bool {
	return status.GetRecoveryState() == recovery.AwaitsOneHistory
}

// describeAppliedIndexes omits the nodes that have not answered.
func describeAppliedIndexes(statuses []node.Status) string {
	var descriptions []string
	for _, status := range statuses {
		if status.Name != "" {
			descriptions = append(descriptions, fmt.Sprintf("%s has applied_index=%d", status.Name, status.AppliedIndex))
		}
	}
	return strings.Join(descriptions, ", ")
}
