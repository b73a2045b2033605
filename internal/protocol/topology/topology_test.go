package topology

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

func TestListAssignmentsMakesEveryCacheAnOwner(t *testing.T) {
	low, high := keyspace.AllSlots.GetPart(0, 2), keyspace.AllSlots.GetPart(1, 2)
	a, b := Node{Name: "a", Role: RoleCache, Region: "r1", Slots: high}, Node{Name: "b", Role: RoleCache, Region: "r1", Slots: high}
	c := Node{Name: "c", Role: RoleCache, Region: "r1", Slots: low}
	placement := Map{Nodes: []Node{a, b, c, {Name: "d", Role: RoleCache, Region: "r2", Slots: low}, {Name: "e", Role: RoleReplica, Region: "r1", Slots: low}}}
	require.Equal(t, []Assignment{
		{Slots: low, Caches: []Node{c}},
		{Slots: high.GetPart(0, 2), Caches: []Node{a, b}},
		{Slots: high.GetPart(1, 2), Caches: []Node{b, a}},
	}, placement.ListAssignments("r1"))
}
