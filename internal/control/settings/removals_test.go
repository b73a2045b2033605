package settings

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
)

func TestRemovedNodeIsKeptWhenItsNameIsReused(t *testing.T) {
	first, second := topology.Node{Name: "cache", NodeAddress: "first:1"}, topology.Node{Name: "cache", NodeAddress: "second:1"}
	document := &Document{Topology: &topology.Map{Nodes: []topology.Node{first}}}
	replaceNodes := func(nodes ...topology.Node) []topology.Node {
		next := *document
		next.Topology = &topology.Map{Version: document.Topology.Version + 1, Nodes: nodes}
		document = recordRemovals(document, &next, nil)
		return document.RemovedNodes
	}
	require.Equal(t, []topology.Node{first}, replaceNodes())
	require.Equal(t, []topology.Node{first}, replaceNodes(second))
	require.Equal(t, []topology.Node{first, second}, replaceNodes())
	found, err := document.FindListedOrRemovedNode("cache")
	require.NoError(t, err)
	require.Equal(t, second, found)
	require.Equal(t, []topology.Node{second}, replaceNodes(first))
}

func TestMovedNodeKeepsARecordOfItsEarlierAddress(t *testing.T) {
	first, second := topology.Node{Name: "cache", NodeAddress: "first:1"}, topology.Node{Name: "cache", NodeAddress: "second:1"}
	current := &Document{Topology: &topology.Map{Version: 1, Standby: []topology.Node{first}}}
	next := &Document{Topology: &topology.Map{Version: 2, Standby: []topology.Node{second}}}
	require.Equal(t, []topology.Node{first}, recordRemovals(current, next, nil).RemovedNodes)
}

func TestRemovalOfALargeFleetRecordsEachNode(t *testing.T) {
	var nodes []topology.Node
	for i := range 1000 {
		nodes = append(nodes, topology.Node{Name: fmt.Sprint("cache-", i), NodeAddress: fmt.Sprint("host-", i, ":1")})
	}
	current, next := &Document{Topology: &topology.Map{Version: 1, Nodes: nodes}}, &Document{Topology: &topology.Map{Version: 2}}
	require.Len(t, recordRemovals(current, next, nil).RemovedNodes, len(nodes))
}
