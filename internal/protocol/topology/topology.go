// Package topology is the placement map: the nodes of a cluster and the slots that each holds.
package topology

import (
	"net"
	"slices"
	"strconv"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// Role is the job of a node.
type Role string

// The roles.
const (
	RoleSource  Role = "source"
	RoleGateway Role = "gateway"
	RoleReplica Role = "replica"
	RoleView    Role = "view"
	RoleCache   Role = "cache"
)

// State says whether other nodes and clients use a node.
type State string

// The states.
const (
	// StateActive is that of every node in Map.Nodes.
	StateActive State = ""
	// StateJoining ends when the node has caught up and activates itself.
	StateJoining State = "joining"
	// StateDrained lasts until an operator activates or removes the node.
	StateDrained State = "drained"
	// StateStopped is that of a removed node which an operator has declared stopped. No Map has it.
	StateStopped State = "stopped"
)

// HeadCount is the number of head replicas that a region without gateways is given.
const HeadCount = 2

// Node is one process of a cluster.
type Node struct {
	Name   string `json:"name" yaml:"name"`
	Role   Role   `json:"role" yaml:"role"`
	Region string `json:"region" yaml:"region"`
	// NodeAddress serves other nodes.
	NodeAddress string `json:"node_address" yaml:"node_address"`
	HTTPAddress string `json:"http_address" yaml:"http_address"`
	// RESPAddress serves Redis clients and the Go client. Only caches have one.
	RESPAddress string `json:"resp_address,omitempty" yaml:"resp_address,omitempty"`
	// Slots are the slots that the node stores, builds or caches. Sources, gateways and head replicas hold all.
	Slots keyspace.SlotRange `json:"slots" yaml:"slots"`
	// IsHead marks a replica of all slots. Without gateways, it follows the source and feeds the other replicas of its region.
	IsHead bool  `json:"is_head,omitempty" yaml:"is_head,omitempty"`
	State  State `json:"state,omitempty" yaml:"state,omitempty"`
	// Replaces names the node that this one removes once it has caught up.
	Replaces string `json:"replaces,omitempty" yaml:"replaces,omitempty"`
}

// AssignAddresses gives n consecutive ports of host, and returns the next free one. The order is
// RESPAddress, which only a cache has, HTTPAddress and NodeAddress.
func (n *Node) AssignAddresses(host string, port int) (nextPort int) {
	addresses := []*string{&n.RESPAddress, &n.HTTPAddress, &n.NodeAddress}
	if n.Role != RoleCache {
		addresses = addresses[1:]
	}
	for i, address := range addresses {
		*address = net.JoinHostPort(host, strconv.Itoa(port+i))
	}
	return port + len(addresses)
}

// GetHost returns the host of NodeAddress.
func (n *Node) GetHost() string {
	host, _, _ := net.SplitHostPort(n.NodeAddress)
	return host
}

// Map lists the nodes of a cluster. It is immutable once it is shared.
type Map struct {
	// Version increases with every change of the map.
	Version uint64 `json:"version" yaml:"version"`
	// Nodes are the active nodes.
	Nodes []Node `json:"nodes" yaml:"nodes"`
	// Standby nodes follow their streams, but no node or client is routed to them.
	Standby []Node `json:"standby,omitempty" yaml:"standby,omitempty"`
}

// FindNode returns the active or standby node called name.
func (m *Map) FindNode(name string) (Node, bool) {
	for _, nodes := range [][]Node{m.Nodes, m.Standby} {
		if index := findIndex(nodes, name); index >= 0 {
			return nodes[index], true
		}
	}
	return Node{}, false
}

func findIndex(nodes []Node, name string) int {
	return slices.IndexFunc(nodes, func(node Node) bool { return node.Name == name })
}

// ListAllNodes returns a new slice with the active nodes and then the standby nodes.
func (m *Map) ListAllNodes() []Node { return slices.Concat(m.Nodes, m.Standby) }

// HasSameNodes reports whether m and other differ at most in their versions.
func (m *Map) HasSameNodes(other *Map) bool {
	return slices.Equal(m.Nodes, other.Nodes) && slices.Equal(m.Standby, other.Standby)
}

// SelectNodes returns the active nodes that satisfy isSelected, in map order.
func (m *Map) SelectNodes(isSelected func(*Node) bool) []Node {
	var selected []Node
	for i := range m.Nodes {
		if isSelected(&m.Nodes[i]) {
			selected = append(selected, m.Nodes[i])
		}
	}
	return selected
}

// ListHolders returns the nodes of role that hold all of slots, in map order.
func (m *Map) ListHolders(role Role, slots keyspace.SlotRange) []Node {
	return m.SelectNodes(func(node *Node) bool { return node.Role == role && node.Slots.Covers(slots) })
}

// ListGateways returns the nodes through which the others reach the source, in map order. Without
// gateways, the source members fill that role.
func (m *Map) ListGateways() []Node {
	role := RoleSource
	if m.HasRole(RoleGateway) {
		role = RoleGateway
	}
	return m.SelectNodes(func(node *Node) bool { return node.Role == role })
}

// ListGroup returns the nodes with the role, region and slots of member, itself included, in map order.
func (m *Map) ListGroup(member Node) []Node {
	return m.SelectNodes(func(node *Node) bool {
		return node.Role == member.Role && node.Region == member.Region && node.Slots == member.Slots
	})
}

// Assignment names the caches of one region that serve a slot range, the owner first.
type Assignment struct {
	Slots  keyspace.SlotRange
	Caches []Node
}

// ListAssignments splits each shard of region evenly over its caches, in ascending slot order.
func (m *Map) ListAssignments(region string) []Assignment {
	groups := map[keyspace.SlotRange][]Node{}
	for _, node := range m.Nodes {
		if node.Role == RoleCache && node.Region == region {
			groups[node.Slots] = append(groups[node.Slots], node)
		}
	}
	var assignments []Assignment
	for slots, group := range groups {
		for i := range group {
			assignments = append(assignments, Assignment{Slots: slots.GetPart(i, len(group)), Caches: slices.Concat(group[i:], group[:i])})
		}
	}
	slices.SortFunc(assignments, func(a, b Assignment) int { return int(a.Slots.Start) - int(b.Slots.Start) })
	return assignments
}
