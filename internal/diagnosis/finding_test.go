package diagnosis

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/keyspace"
	"github.com/betterfield/freshpath/internal/topology"
)

func TestEjectedReplicaIsNoCauseWhileAnotherIsCurrent(t *testing.T) {
	newNode := func(name string, role topology.Role, ageMilliseconds int64) *Node {
		return &Node{
			Node:   topology.Node{Name: name, Role: role, Region: "r1", Slots: keyspace.AllSlots},
			Report: Report{IsReady: true, Stream: Stream{AgeMilliseconds: &ageMilliseconds}},
		}
	}
	cache := newNode("cache", topology.RoleCache, 9000)
	cache.Streams = map[string]Stream{baseDataset: {AgeMilliseconds: new(int64(30))}, viewDatasetPrefix + "card": cache.Stream}
	fleet := NewFleet(config.Default(), []*Node{
		newNode("source", topology.RoleSource, 10), newNode("current", topology.RoleReplica, 20),
		newNode("ejected", topology.RoleReplica, 8000), newNode("view", topology.RoleView, 9000), cache,
	})
	descriptions := map[string]string{}
	for _, state := range fleet.ListPathStates() {
		descriptions[state.Path] = state.Describe()
	}
	require.Equal(t, "stale: stalled view builder", descriptions["prices"])
	require.Equal(t, "fresh", descriptions["order_status"])
	require.Equal(t, Finding{Cause: CauseLaggingReplicas, Detail: "ejected (age 8s)"}, fleet.Findings[0])
}
