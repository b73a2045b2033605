package settings

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func TestStoreKeepsMembersThatAPeerOmits(t *testing.T) {
	newMember := func(name string) topology.Node {
		return topology.Node{Name: name, Role: topology.RoleSource, Region: "r1", Slots: keyspace.AllSlots, NodeAddress: name + ":1", HTTPAddress: name + ":2"}
	}
	newVersion := func(version uint64, added ...topology.Node) *Document {
		document := newVersionedDocument(1, version, "")
		document.Topology.Nodes = append(document.Topology.Nodes, added...)
		return document
	}
	omitted, removed := newMember("omitted"), newMember("removed")
	env := testenv.New(t, simnet.New(), newVersion(1, newMember("only-in-file")).Topology, "cache-0", config.Default())
	store := NewStore(env, nil)
	require.NoError(t, store.adoptCompressed(newVersion(2, omitted, removed).compress(), false))
	require.NoError(t, store.adoptCompressed(newVersion(1).compress(), false))
	require.NoError(t, store.adoptCompressed(recordRemovals(store.GetDocument(), newVersion(3, omitted), nil).compress(), false))
	require.Empty(t, store.ListOmittedNodes())

	require.NoError(t, store.adoptCompressed(newVersion(minJumpedIndex).compress(), false))
	require.Equal(t, []topology.Node{omitted}, store.ListOmittedNodes())

	env.OmittedNodes.Store(nil)
	restarted := NewStore(env, nil)
	restarted.LoadOmittedNodes()
	require.NoError(t, restarted.Adopt(store.GetDocument()))
	require.NoError(t, restarted.adoptCompressed(newVersion(minJumpedIndex+1).compress(), false))
	require.Equal(t, []topology.Node{omitted}, restarted.ListOmittedNodes())

	require.NoError(t, restarted.adoptCompressed(newVersion(minJumpedIndex+2, omitted).compress(), false))
	require.Empty(t, restarted.ListOmittedNodes())
}
