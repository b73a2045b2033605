package streaming

import (
	"slices"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/stream"
)

// mergersPerRegion bounds the candidates that merge shards, because a search asks every candidate.
const mergersPerRegion = 2

// NewMerger returns the Merger of a replica. pool is for wire.ServiceRead.
func NewMerger(env *environment.Environment, pool *routing.Pool) *stream.Merger {
	node := nodeAdapter{env: env, pool: pool}
	return &stream.Merger{
		Clock: env.Clock, Dialer: node, GetTightestBudget: node.getTightestBudget,
		ListParts: func(slots keyspace.SlotRange) (parts []stream.Part) {
			placement := env.Topology.Load()
			self := env.FindSelf(placement)
			for _, part := range placement.DivideByReplicas(slots) {
				holders := stream.OrderByPreference(placement, self, placement.ListHolders(topology.RoleReplica, part))
				if self.Slots.Covers(part) {
					holders = slices.Insert(holders, 0, self)
				}
				parts = append(parts, stream.Part{Slots: part, Holders: holders})
			}
			return parts
		},
	}
}

// ListMergers returns some replicas of each region that hold only a part of slots, and serve the rest from the other
// shards. A cluster with a head needs none.
func ListMergers(placement *topology.Map, self topology.Node, slots keyspace.SlotRange) (mergers []stream.Candidate) {
	if placement.HasHead() {
		return nil
	}
	regionCounts := map[string]int{}
	for _, node := range stream.OrderByPreference(placement, self, placement.SelectNodes(func(node *topology.Node) bool {
		return node.Role == topology.RoleReplica && node.Slots.Overlaps(slots) && !node.Slots.Covers(slots)
	})) {
		if regionCounts[node.Region]++; regionCounts[node.Region] <= mergersPerRegion {
			mergers = append(mergers, stream.Candidate{Node: node})
		}
	}
	return mergers
}
