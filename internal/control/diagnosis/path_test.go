package diagnosis

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
)

func stopNode(node *Node) *Node {
	node.Report, node.Failure = Report{}, "down"
	return node
}

func requireStates(t *testing.T, fleet *Fleet, expected map[string]State) {
	t.Helper()
	for name, state := range expected {
		require.Equal(t, state, findPath(fleet, name).State, name)
	}
	require.NotContains(t, listCauses(fleet), CauseUnknown)
}

func TestMissesWithoutABuilderAreRefused(t *testing.T) {
	nodes := newHealthyNodes()
	stopNode(nodes[topology.RoleView])
	requireStates(t, diagnoseNodes(nodes), map[string]State{"aisle_stock": StateRefused, "best_sellers": StateRefused, "prices": StateFresh})
	requireStates(t, diagnoseNodes(nodes, newNode("other", topology.RoleView, 20)), map[string]State{"aisle_stock": StateFresh})
}

func TestMissesWithoutAReplicaNeedTheSource(t *testing.T) {
	nodes := newHealthyNodes()
	stopNode(nodes[topology.RoleReplica])
	requireStates(t, diagnoseNodes(nodes), map[string]State{"prices": StateEscalating, "aisle_stock": StateFresh})
	stopNode(nodes[topology.RoleSource])
	requireStates(t, diagnoseNodes(nodes), map[string]State{"recommendations": StateRefused})
}

func TestEscalationNeedsAGateway(t *testing.T) {
	nodes := newHealthyNodes()
	for _, role := range []topology.Role{topology.RoleGateway, topology.RoleReplica, topology.RoleView, topology.RoleCache} {
		nodes[role] = newNode(string(role), role, 8000)
	}
	requireStates(t, diagnoseNodes(nodes), map[string]State{"prices": StateEscalating})
	stopNode(nodes[topology.RoleGateway])
	requireStates(t, diagnoseNodes(nodes), map[string]State{"prices": StateRefused})
}

func TestUnreadyCacheWithAnAlternativeImpairsNoPath(t *testing.T) {
	unready := newNode("restarted", topology.RoleCache, 0)
	unready.Report = Report{}
	fleet := diagnoseNodes(newHealthyNodes(), unready)
	requireStates(t, fleet, map[string]State{"prices": StateFresh, "stock_levels": StateFresh})
	require.Equal(t, []Cause{CauseLaggingCache}, listCauses(fleet))
	require.Contains(t, fleet.Findings[0].Detail, "restarted")
}

func TestRegionWithoutCachesHidesNoOtherRegion(t *testing.T) {
	silent := stopNode(newNode("silent", topology.RoleCache, 0))
	silent.Region = "r2"
	fleet := diagnoseNodes(nil, silent, stopNode(newNode("source", topology.RoleSource, 0)), newNode("replica", topology.RoleReplica, 40_000), newNode("cache", topology.RoleCache, 40_000))
	requireStates(t, fleet, map[string]State{"prices": StateRefused, "stock_levels": StateDegraded, "recommendations": StateFresh})
	requireStates(t, diagnoseNodes(nil, silent), map[string]State{"prices": StateUnknown})
}

func TestCountedRefusalsKeepTheCauseThatHasEnded(t *testing.T) {
	for expected, endFailure := range map[Cause]func(map[topology.Role]*Node){
		CauseSourceOutage: func(nodes map[topology.Role]*Node) { nodes[topology.RoleSource].UptimeSeconds = 2 },
		CauseLaggingGateways: func(nodes map[topology.Role]*Node) {
			nodes[topology.RoleGateway].PeakAgeMilliseconds, nodes[topology.RoleCache].PeakAgeMilliseconds = new(int64(8000)), new(int64(8000))
		},
	} {
		nodes := newHealthyNodes()
		endFailure(nodes)
		require.Empty(t, diagnoseNodes(nodes).Findings)
		nodes[topology.RoleCache].Rates.AddRefusals("prices", "unavailable", 1)
		nodes[topology.RoleCache].Rates.AddRefusals("order_status", "unavailable", 1)
		fleet := diagnoseNodes(nodes)
		require.Equal(t, []Cause{expected}, listCauses(fleet))
		require.Contains(t, fleet.Findings[0].Detail, "it has ended")
		require.Equal(t, []Cause{expected}, findPath(fleet, "prices").Causes)
	}
}

func TestShardWithoutACacheIsRefused(t *testing.T) {
	nodes, silent := newHealthyNodes(), stopNode(newNode("silent", topology.RoleCache, 0))
	nodes[topology.RoleCache].Slots, silent.Slots = silent.Slots.GetPart(0, 2), silent.Slots.GetPart(1, 2)
	requireStates(t, diagnoseNodes(nodes, silent), map[string]State{"prices": StateRefused})
	remote := newNode("remote", topology.RoleCache, 20)
	remote.Region = "r2"
	requireStates(t, diagnoseNodes(nodes, silent, remote), map[string]State{"prices": StateFresh})
}
