package stream

import (
	"slices"

	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// OrderByPreference returns nodes with those of self's region first. Each part is rotated by self's
// position among the nodes of its role and region, which spreads subscribers evenly. It omits self.
func OrderByPreference(placement *topology.Map, self topology.Node, nodes []topology.Node) []topology.Node {
	rotation := findSiblingIndex(placement, &self)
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

// findSiblingIndex returns self's position among the active nodes of its role and region, or zero.
func findSiblingIndex(placement *topology.Map, self *topology.Node) (index int) {
	for i := range placement.Nodes {
		if node := &placement.Nodes[i]; node.Role == self.Role && node.Region == self.Region {
			if node.Name == self.Name {
				return index
			}
			index++
		}
	}
	return 0
}

// sampleCandidates keeps, in a large cluster, one candidate of each role inside the region and one outside.
// It starts with the most preferred, and moves on after each poll that found nothing.
func (s *subscription) sampleCandidates(candidates []Candidate) (sample []Candidate) {
	if s.intervalFactor == 1 {
		return candidates
	}
	type class struct {
		role    topology.Role
		isLocal bool
	}
	getClass := func(c Candidate) class { return class{c.Node.Role, c.Node.Region == s.env.Self.Region} }
	sizes, visitedCounts := map[class]int{}, map[class]int{}
	for _, candidate := range candidates {
		sizes[getClass(candidate)]++
	}
	for _, candidate := range candidates {
		key := getClass(candidate)
		if visitedCounts[key] == s.pollCount%sizes[key] {
			sample = append(sample, candidate)
		}
		visitedCounts[key]++
	}
	return sample
}

// NewCandidates returns an ordinary Candidate for each node.
func NewCandidates(nodes []topology.Node) []Candidate {
	candidates := make([]Candidate, len(nodes))
	for i, node := range nodes {
		candidates[i].Node = node
	}
	return candidates
}

// ListBaseCandidates returns the upstreams of a cache or a view builder for the base tables of slots: the
// gateways unless bypass is off, and then the replicas.
func ListBaseCandidates(env *environment.Environment, slots keyspace.SlotRange) []Candidate {
	placement := env.Topology.Load()
	nodes := OrderByPreference(placement, env.Self, placement.ListHolders(topology.RoleReplica, slots))
	if env.Config.Load().Escalation.MaxBypassBandwidth > 0 {
		nodes = append(OrderByPreference(placement, env.Self, placement.ListGateways()), nodes...)
	}
	return NewCandidates(nodes)
}
