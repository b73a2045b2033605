package stream

import (
	"slices"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/members"
)

// Candidate is a node that a Follower may subscribe to.
type Candidate struct {
	Node topology.Node
	// IsFallback excludes the node however far the other candidates lag. It is used to reach the log of a
	// gateway, and, without gateways, while no other candidate is reachable.
	IsFallback bool
}

// OrderByPreference returns nodes with those of self's region first. Each part is rotated by self's
// position among the nodes of its role and region, which spreads subscribers evenly. It omits self.
func OrderByPreference(placement *topology.Map, self topology.Node, nodes []topology.Node) []topology.Node {
	rotation := 0
	for i := range max(0, slices.IndexFunc(placement.Nodes, func(node topology.Node) bool { return node.Name == self.Name })) {
		if node := &placement.Nodes[i]; node.Role == self.Role && node.Region == self.Region {
			rotation++
		}
	}
	var ordered []topology.Node
	for _, isLocal := range []bool{true, false} {
		part := slices.DeleteFunc(slices.Clone(nodes), func(node topology.Node) bool {
			return node.Name == self.Name || (node.Region == self.Region) != isLocal
		})
		for i := range part {
			ordered = append(ordered, part[(i+rotation)%len(part)])
		}
	}
	return ordered
}

// RankUpstream returns the preference for node among those that take this node's commits and escalations.
func RankUpstream(env *environment.Environment, node topology.Node) int {
	placement := env.Topology.Load()
	return slices.Index(OrderByPreference(placement, env.Self, members.ListUpstreams(placement, env.Self.Role)), node)
}

// NewCandidates returns an ordinary Candidate for each node.
func NewCandidates(nodes []topology.Node) []Candidate {
	candidates := make([]Candidate, len(nodes))
	for i, node := range nodes {
		candidates[i].Node = node
	}
	return candidates
}

// ListFallbacks returns the source members as candidates with IsFallback.
func ListFallbacks(placement *topology.Map, self topology.Node) []Candidate {
	candidates := NewCandidates(OrderByPreference(placement, self, members.List(placement)))
	for i := range candidates {
		candidates[i].IsFallback = true
	}
	return candidates
}

// ListBaseCandidates returns the upstreams of a cache or a view builder for the base tables of slots: the
// gateways unless bypass is off, and then the replicas. Gateways have no snapshots, so below them a builder
// has the source as its fallback.
func ListBaseCandidates(env *environment.Environment, slots keyspace.SlotRange) []Candidate {
	placement := env.Topology.Load()
	candidates := NewCandidates(OrderByPreference(placement, env.Self, placement.ListHolders(topology.RoleReplica, slots)))
	if env.Config.Load().Escalation.MaxBypassBandwidth == 0 {
		return candidates
	}
	if env.Self.Role == topology.RoleView && placement.HasRole(topology.RoleGateway) {
		candidates = append(candidates, ListFallbacks(placement, env.Self)...)
	}
	return append(NewCandidates(OrderByPreference(placement, env.Self, placement.ListGateways())), candidates...)
}
