package stream

import (
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/topology"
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

// NewCandidates returns an ordinary Candidate for each node.
func NewCandidates(nodes []topology.Node) []Candidate {
	candidates := make([]Candidate, len(nodes))
	for i, node := range nodes {
		candidates[i].Node = node
	}
	return candidates
}
