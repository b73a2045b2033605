package replica

import (
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/stream"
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
		// One connection between regions can be slower than the writes, so a transfer over it may never end.
		return slices.Concat(splitByRegion(slices.Concat(heads, peers, sources), self.Region))
	case self.IsHead:
		return slices.Concat(sources, heads, peers)
	}
	for i := range sources {
		sources[i].IsLastResort = true
	}
	if localPeers, remotePeers := splitByRegion(peers, self.Region); needsBulkTransfer {
		return slices.Concat(localPeers, heads, remotePeers, sources)
	}
	return slices.Concat(heads, peers, sources)
}

func splitByRegion(candidates []stream.Candidate, region string) (local, remote []stream.Candidate) {
	for _, candidate := range candidates {
		if candidate.Node.Region == region {
			local = append(local, candidate)
		} else {
			remote = append(remote, candidate)
		}
	}
	return local, remote
}
