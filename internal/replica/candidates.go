package replica

import (
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/keyspace"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/topology"
)

// bulkTransferAge is the age above which a shard probably needs a snapshot or a long catch-up.
const bulkTransferAge = 30 * time.Second

func (s *shard) listCandidates() []stream.Candidate {
	env := s.replica.env
	placement := env.Topology.Load()
	needsBulkTransfer := s.loadProgress().ComputeAge(env.Clock.Now()) > bulkTransferAge
	return rankCandidates(placement, s.replica.findSelf(placement), s.slots, needsBulkTransfer)
}

// rankCandidates returns the upstreams for slots, the most preferred first. A bulk transfer starts
// lower in the tree, which spares the layer above; the Follower returns once it has caught up.
func rankCandidates(placement *topology.Map, self topology.Node, slots keyspace.SlotRange, needsBulkTransfer bool) []stream.Candidate {
	listCandidates := func(isSelected func(*topology.Node) bool) []stream.Candidate {
		nodes := placement.SelectNodes(func(node *topology.Node) bool { return node.Slots.Covers(slots) && isSelected(node) })
		return stream.NewCandidates(stream.OrderByPreference(placement, self, nodes))
	}
	sources := listCandidates(func(node *topology.Node) bool { return node.Role == topology.RoleSource })
	heads := listCandidates(func(node *topology.Node) bool { return node.Role == topology.RoleReplica && node.IsHead })
	peers := listCandidates(func(node *topology.Node) bool { return node.Role == topology.RoleReplica && !node.IsHead })
	switch {
	case self.IsHead && needsBulkTransfer:
		return slices.Concat(heads, peers, sources)
	case self.IsHead:
		return slices.Concat(sources, heads, peers)
	}
	for i := range sources {
		sources[i].IsLastResort = true
	}
	localPeerCount := 0
	for needsBulkTransfer && localPeerCount < len(peers) && peers[localPeerCount].Node.Region == self.Region {
		localPeerCount++
	}
	return slices.Concat(peers[:localPeerCount], heads, peers[localPeerCount:], sources)
}
