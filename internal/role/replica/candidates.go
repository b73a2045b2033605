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
	return rankCandidates(placement, s.replica.env.FindSelf(placement), s.slots)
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
	return slices.Concat(gateways, listReplicas(true), listReplicas(false), fallbacks)
}
