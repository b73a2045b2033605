package localcluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/transport/loopback"
)

func TestEveryShapeGivesAValidTopology(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawCount := func(label string, minimum, maximum int) int { return rapid.IntRange(minimum, maximum).Draw(t, label) }
		shape := Shape{
			Sources: drawCount("sources", 1, 7), Regions: drawCount("regions", 1, 3), Shards: drawCount("shards", 1, 7),
			Replicas: drawCount("replicas", 1, 3), Caches: drawCount("caches", 1, 3), Views: drawCount("views", 0, 9), Gateways: drawCount("gateways", 0, 3),
		}
		placement, err := PlanTopology(shape, 7001)
		require.NoError(t, err)
		parsed, err := config.ParseTopology("planned", config.FormatTopology(placement))
		require.NoError(t, err)
		require.Equal(t, placement, parsed)
		require.Len(t, placement.Nodes, shape.CountNodes())
		// The last port is for fault injection.
		require.Equal(t, loopback.FormatAddress(7001+shape.CountPorts()-2), placement.Nodes[len(placement.Nodes)-1].NodeAddress)
	})
}

func TestPlanMachinesSeparatesCopiesAndKeepsReservations(t *testing.T) {
	machines := []Machine{{Host: "db", Region: "east", Role: topology.RoleSource}}
	for i := range 6 {
		machines = append(machines, Machine{Host: fmt.Sprint("host", i), Region: []string{"east", "west"}[i%2]})
	}
	shape := Shape{Sources: 3, Shards: 4, Replicas: 3, Caches: 3, Views: 4}
	placement, err := PlanMachines(shape, machines, 7001)
	require.NoError(t, err)
	require.Len(t, placement.Nodes, 3+2*(4*6+4))
	for _, node := range placement.Nodes {
		require.Equal(t, node.Role == topology.RoleSource && node.Region == "east", node.GetHost() == "db", node.Name)
		for _, other := range placement.ListGroup(node) {
			require.True(t, other == node || other.GetHost() != node.GetHost() || node.GetHost() == "db", "%s and %s share a host", node.Name, other.Name)
		}
	}

	_, err = PlanMachines(shape, machines[:1], 7001)
	require.ErrorContains(t, err, "region east has no host for role replica")
	_, err = PlanMachines(shape, machines, 65530)
	require.ErrorContains(t, err, "do not fit the ports")
}

func TestSelectNamesUnitesSelectors(t *testing.T) {
	placement, err := PlanTopology(Shape{Sources: 2, Regions: 2, Shards: 1, Replicas: 1, Caches: 1}, 7001)
	require.NoError(t, err)
	findLeaders := func() ([]string, error) { return []string{"source-r1-0"}, nil }
	names, err := selectNames(placement, "R2, leader,view,cache-r2-0", findLeaders)
	require.NoError(t, err)
	require.Equal(t, []string{"cache-r2-0", "replica-r2-0", "source-r1-0", "source-r2-0"}, names)
	_, err = selectNames(placement, "replicas", findLeaders)
	require.ErrorContains(t, err, `did you mean "replica"?`)
}
