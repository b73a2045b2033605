package topology

import (
	"errors"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// CheckCoverage requires that the active nodes let every cache obtain every key.
func (m *Map) CheckCoverage() error {
	if len(m.ListHolders(RoleSource, keyspace.AllSlots)) == 0 {
		return errors.New("at least one node must have role source")
	}
	if !m.HasHead() && !m.HasRole(RoleGateway) {
		return errors.New("without a gateway, at least one replica must have `is_head: true`, so that it follows the source")
	}
	for _, part := range slices.Concat(m.DivideByReplicas(keyspace.AllSlots), m.ListShards(RoleCache, "")) {
		if len(m.ListHolders(RoleReplica, part)) == 0 {
			return fmt.Errorf("no replica holds all of the slots %s", part)
		}
	}
	hasBuilders := m.HasRole(RoleView)
	for _, region := range m.ListRegions() {
		shards := m.ListShards(RoleCache, region)
		if err := checkShards(shards); err != nil && len(shards) > 0 {
			return fmt.Errorf("the caches of region %s: %w", region, err)
		}
		for _, shard := range shards {
			if hasBuilders && len(m.ListHolders(RoleView, shard)) == 0 {
				return fmt.Errorf("no view builder holds all of the slots %s of the caches of region %s", shard, region)
			}
		}
	}
	return nil
}

// HasHead reports whether an active node is a head replica.
func (m *Map) HasHead() bool {
	return slices.ContainsFunc(m.Nodes, func(node Node) bool { return node.IsHead })
}

// DivideByReplicas divides slots, in ascending order, at every bound of an active replica. Each replica then holds
// all or nothing of a part.
func (m *Map) DivideByReplicas(slots keyspace.SlotRange) (parts []keyspace.SlotRange) {
	bounds := []keyspace.Slot{slots.Start, slots.End}
	for i := range m.Nodes {
		if node := &m.Nodes[i]; node.Role == RoleReplica && node.Slots.Overlaps(slots) {
			bounds = append(bounds, max(node.Slots.Start, slots.Start), min(node.Slots.End, slots.End))
		}
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	for i := range bounds[1:] {
		parts = append(parts, keyspace.SlotRange{Start: bounds[i], End: bounds[i+1]})
	}
	return parts
}

// HasRole reports whether an active node has role.
func (m *Map) HasRole(role Role) bool {
	return slices.ContainsFunc(m.Nodes, func(node Node) bool { return node.Role == role })
}

// ListRegions returns the regions of the active nodes, in map order.
func (m *Map) ListRegions() (regions []string) {
	for _, node := range m.Nodes {
		if !slices.Contains(regions, node.Region) {
			regions = append(regions, node.Region)
		}
	}
	return regions
}

// ListShards returns the distinct slot ranges of the active nodes of role in region, in ascending
// order. It ignores head replicas. An empty region matches all.
func (m *Map) ListShards(role Role, region string) (shards []keyspace.SlotRange) {
	for _, node := range m.Nodes {
		if node.Role == role && !node.IsHead && (region == "" || node.Region == region) && !slices.Contains(shards, node.Slots) {
			shards = append(shards, node.Slots)
		}
	}
	slices.SortStableFunc(shards, func(a, b keyspace.SlotRange) int { return int(a.Start) - int(b.Start) })
	return shards
}

// checkShards requires that the sorted shards hold every slot exactly once.
func checkShards(shards []keyspace.SlotRange) error {
	var previous keyspace.SlotRange
	for _, shard := range append(shards, keyspace.SlotRange{Start: keyspace.SlotCount}) {
		switch {
		case shard.Start > previous.End:
			return fmt.Errorf("none holds the slots %s", keyspace.SlotRange{Start: previous.End, End: shard.Start})
		case shard.Start < previous.End:
			return fmt.Errorf("the slot ranges %s and %s overlap; two ranges must be equal or disjoint", previous, shard)
		}
		previous = shard
	}
	return nil
}
