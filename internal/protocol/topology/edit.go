package topology

import (
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// Clone returns a copy that the methods of this file may modify.
func (m *Map) Clone() *Map {
	return &Map{Version: m.Version, Nodes: slices.Clone(m.Nodes), Standby: slices.Clone(m.Standby)}
}

// AddNode appends node to the list of its State.
func (m *Map) AddNode(node Node) {
	if node.State == StateActive {
		m.Nodes = append(m.Nodes, node)
	} else {
		m.Standby = append(m.Standby, node)
	}
}

// RemoveNode removes the node called name, if there is one.
func (m *Map) RemoveNode(name string) {
	hasName := func(node Node) bool { return node.Name == name }
	m.Nodes, m.Standby = slices.DeleteFunc(m.Nodes, hasName), slices.DeleteFunc(m.Standby, hasName)
}

// SetState changes the State of the node called name, if there is one.
func (m *Map) SetState(name string, state State) {
	if node, isFound := m.FindNode(name); isFound && node.State != state {
		m.RemoveNode(name)
		node.State = state
		m.AddNode(node)
	}
}

// ReplaceNode activates the node called newName and removes the one called oldName. The new node
// takes the index of the old one, so the other caches of the group keep the slots that they own.
func (m *Map) ReplaceNode(oldName, newName string) {
	if node, isFound := m.FindNode(newName); isFound && findIndex(m.Nodes, oldName) >= 0 {
		m.RemoveNode(newName)
		node.State = StateActive
		m.Nodes[findIndex(m.Nodes, oldName)] = node
	}
	m.RemoveNode(oldName)
	m.SetState(newName, StateActive)
}

// CompleteJoin activates the node called name, in place of the one that it replaces, if any. It takes over a
// replacement that this one has not completed.
func (m *Map) CompleteJoin(name string) {
	joined, _ := m.FindNode(name)
	replaced, _ := m.FindNode(joined.Replaces)
	m.ReplaceNode(joined.Replaces, name)
	if i := findIndex(m.Nodes, name); i >= 0 {
		m.Nodes[i].Replaces = replaced.Replaces
	}
}

// UpdateReplacements cancels each replacement of a node that is gone, whose name can be reused, and
// gives a joining replacement the slots of the node that it replaces.
func (m *Map) UpdateReplacements() {
	for _, nodes := range [][]Node{m.Nodes, m.Standby} {
		for i := range nodes {
			node := &nodes[i]
			if node.Replaces == "" {
				continue
			}
			if replaced, isFound := m.FindNode(node.Replaces); !isFound || replaced.Name == node.Name || replaced.Role != node.Role {
				node.Replaces = ""
			} else if node.State == StateJoining {
				node.Slots, node.IsHead = replaced.Slots, replaced.IsHead
			}
		}
	}
}

// SplitShard gives every second node of role in region that holds exactly shard its lower half, and
// the others its upper half. Head replicas keep all slots. It reports false, and changes nothing, if
// fewer than two such nodes are active.
func (m *Map) SplitShard(role Role, region string, shard keyspace.SlotRange) bool {
	isSelected := func(node *Node) bool {
		return node.Role == role && node.Region == region && node.Slots == shard && !node.IsHead
	}
	if len(m.SelectNodes(isSelected)) < 2 {
		return false
	}
	nodeCount := 0
	for _, nodes := range [][]Node{m.Nodes, m.Standby} {
		for i := range nodes {
			if isSelected(&nodes[i]) {
				nodes[i].Slots = shard.GetPart(nodeCount%2, 2)
				nodeCount++
			}
		}
	}
	return true
}

// CompleteNode chooses the name of a new node if it has none, and its slots if they are zero: all
// slots for a source member and for a replica of a region that lacks the heads of its cluster, and otherwise the
// shard that has the fewest nodes of the role in the region.
func (m *Map) CompleteNode(node Node) Node {
	countNodes := func(isSelected func(Node) bool) int {
		return len(slices.DeleteFunc(m.ListAllNodes(), func(other Node) bool {
			return other.Role != node.Role || other.Region != node.Region || !isSelected(other)
		}))
	}
	if node.Name == "" {
		// The version makes the name differ from that of a removed node, which may still run.
		node.Name = fmt.Sprintf("%s-%s-v%d", node.Role, node.Region, m.Version+1)
	}
	if node.Slots != (keyspace.SlotRange{}) {
		return node
	}
	node.Slots = keyspace.AllSlots
	usesHeads := m.HasHead() || !m.HasRole(RoleGateway)
	if node.Role == RoleReplica && usesHeads && countNodes(func(other Node) bool { return other.IsHead }) < HeadCount {
		node.IsHead = true
		return node
	}
	shards := m.ListShards(node.Role, node.Region)
	if node.Role == RoleReplica && m.ListShards(RoleCache, node.Region) != nil {
		shards = m.ListShards(RoleCache, node.Region)
	} else if node.Role == RoleReplica && !usesHeads {
		shards = m.DivideByReplicas(keyspace.AllSlots)
	}
	countHolders := func(shard keyspace.SlotRange) int {
		return countNodes(func(other Node) bool { return other.Slots.Covers(shard) })
	}
	if len(shards) > 0 {
		node.Slots = slices.MinFunc(shards, func(a, b keyspace.SlotRange) int { return countHolders(a) - countHolders(b) })
	}
	return node
}
