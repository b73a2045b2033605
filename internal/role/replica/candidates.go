package replica

import (
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/stream"
)

func (s *shard) listCandidates() []stream.Candidate {
	placement := s.replica.env.Topology.Load()
	self := s.replica.env.FindSelf(placement)
	candidates := rankCandidates(placement, self, s.slots)
	// After a split, the nearest copy of the slots is this replica's earlier store.
	if !s.isCaughtUp() && slices.ContainsFunc(s.replica.shards.Load(), func(other *shard) bool {
		return other != s && other.slots.Covers(s.slots)
	}) {
		index := slices.IndexFunc(candidates, func(other stream.Candidate) bool {
			return other.Node.Role == topology.RoleReplica || other.IsFallback
		})
		if index >= 0 && !placement.HasHead() {
			candidates = slices.Insert(candidates, index, stream.Candidate{Node: self})
		}
	}
	return candidates
}

// rankCandidates returns the upstreams for slots, the most preferred first. Other replicas supply snapshots
// and the changes that a gateway no longer has. Without gateways, only heads follow the source.
func rankCandidates(placement *topology.Map, self topology.Node, slots keyspace.SlotRange) []stream.Candidate {
	listReplicas := func(isHead bool) []stream.Candidate {
		return stream.NewCandidates(stream.OrderByPreference(placement, self, placement.SelectNodes(func(node *topology.Node) bool {
			return node.Role == topology.RoleReplica && node.IsHead == isHead && node.Slots.Covers(slots)
		})))
	}
	gateways := stream.NewCandidates(stream.OrderByPreference(placement, self, placement.ListGateways()))
	fallbacks := streaming.ListFallbacks(placement, self)
	switch {
	case placement.HasRole(topology.RoleGateway):
	case self.IsHead:
		fallbacks = nil
	default:
		gateways = nil
	}
	return slices.Concat(gateways, listReplicas(true), listReplicas(false),
		streaming.ListMergers(placement, self, slots), fallbacks)
}
