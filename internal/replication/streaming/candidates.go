package streaming

import (
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/stream"
)

// RankUpstream returns the preference for node among those that take this node's commits and escalations.
func RankUpstream(env *environment.Environment, node topology.Node) int {
	placement := env.Topology.Load()
	return slices.Index(stream.OrderByPreference(placement, env.Self, members.ListUpstreams(placement, env.Self.Role)),
		node)
}

// ListFallbacks returns the source members as candidates with IsFallback.
func ListFallbacks(placement *topology.Map, self topology.Node) []stream.Candidate {
	candidates := stream.NewCandidates(stream.OrderByPreference(placement, self, members.List(placement)))
	for i := range candidates {
		candidates[i].IsFallback = true
	}
	return candidates
}

// ListBaseCandidates returns the upstreams of a cache or a view builder for the base tables of slots: the
// gateways unless bypass is off, and then the replicas. Gateways have no snapshots, so below them a builder
// has the source as its fallback.
func ListBaseCandidates(env *environment.Environment, slots keyspace.SlotRange) []stream.Candidate {
	placement := env.Topology.Load()
	candidates := stream.NewCandidates(stream.OrderByPreference(placement, env.Self,
		placement.ListHolders(topology.RoleReplica, slots)))
	if env.Self.Role == topology.RoleView {
		candidates = append(candidates, ListMergers(placement, env.Self, slots)...)
	}
	if env.Config.Load().Escalation.MaxBypassBandwidth == 0 {
		return candidates
	}
	if env.Self.Role == topology.RoleView && placement.HasRole(topology.RoleGateway) {
		candidates = append(candidates, ListFallbacks(placement, env.Self)...)
	}
	return append(stream.NewCandidates(stream.OrderByPreference(placement, env.Self, placement.ListGateways())),
		candidates...)
}

// ComputeEjectionThreshold returns the age above which any stream looks for a younger upstream. It is
// that of the tightest path, because a session that has just written needs a recent index on every path.
func ComputeEjectionThreshold(configuration *config.Config) time.Duration {
	return stream.ComputeLagThreshold(configuration.Paths[0].Limits.Budget)
}
