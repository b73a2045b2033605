package diagnosis

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

func newNode(name string, role topology.Role, ageMilliseconds int64) *Node {
	return &Node{
		Node:   topology.Node{Name: name, Role: role, Region: "r1", Slots: keyspace.AllSlots},
		Report: Report{IsReady: true, Stream: Stream{AgeMilliseconds: &ageMilliseconds}},
	}
}

func TestSourceOutageNamesWhatTheConnectorWaitsFor(t *testing.T) {
	connector := newNode("source", topology.RoleSource, 9000)
	connector.WaitingFor = "PostgreSQL: table prices does not exist"
	require.Contains(t, NewFleet(config.Default(), []*Node{connector}).Findings[0].Detail, connector.WaitingFor)
}

func TestBuilderWithoutViewsIsNotStalled(t *testing.T) {
	builder := newNode("view", topology.RoleView, 0)
	builder.AgeMilliseconds = nil
	nodes := []*Node{newNode("source", topology.RoleSource, 10), newNode("replica", topology.RoleReplica, 20), builder}
	require.Empty(t, NewFleet(config.Default(), nodes).Findings)
}

func TestEjectedReplicaIsNoCauseWhileAnotherIsCurrent(t *testing.T) {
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
