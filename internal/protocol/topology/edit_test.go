package topology

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

func TestCompleteNodeFillsHeadsAndThenTheSmallestShard(t *testing.T) {
	low, high := keyspace.AllSlots.GetPart(0, 2), keyspace.AllSlots.GetPart(1, 2)
	placement := &Map{Nodes: []Node{{Role: RoleCache, Region: "r1", Slots: low}, {Role: RoleCache, Region: "r1", Slots: low}, {Role: RoleCache, Region: "r1", Slots: high}}}
	var actual []string
	for _, role := range []Role{RoleCache, RoleCache, RoleReplica, RoleReplica, RoleReplica, RoleReplica, RoleView, RoleSource} {
		node := placement.CompleteNode(Node{Role: role, Region: "r1", State: StateJoining})
		placement.AddNode(node)
		placement.Version++
		actual = append(actual, fmt.Sprint(node.Name, " ", node.Slots, " ", node.IsHead))
	}
	require.Equal(t, []string{
		"cache-r1-v1 8192-16383 false", "cache-r1-v2 0-8191 false", "replica-r1-v3 0-16383 true", "replica-r1-v4 0-16383 true",
		"replica-r1-v5 0-8191 false", "replica-r1-v6 8192-16383 false", "view-r1-v7 0-16383 false", "source-r1-v8 0-16383 false",
	}, actual)
}

func TestSplitShardLeavesHeadsAndOtherRegions(t *testing.T) {
	all := keyspace.AllSlots
	replica := Node{Role: RoleReplica, Region: "r1", Slots: all}
	placement := &Map{Nodes: []Node{{Role: RoleReplica, Region: "r1", Slots: all, IsHead: true}, replica, replica, {Role: RoleReplica, Region: "r2", Slots: all}}, Standby: []Node{replica}}
	require.False(t, placement.SplitShard(RoleReplica, "r2", all))
	require.True(t, placement.SplitShard(RoleReplica, "r1", all))
	var actual []string
	for _, node := range placement.ListAllNodes() {
		actual = append(actual, node.Slots.String())
	}
	require.Equal(t, []string{"0-16383", "0-8191", "8192-16383", "0-16383", "0-8191"}, actual)
}
