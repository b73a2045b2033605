package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

func TestSplitCanBeRerunAndPersistsAcrossClusterUp(t *testing.T) {
	shape := localcluster.Shape{Sources: 1, Regions: 2, Shards: 1, Replicas: 2, Caches: 2}
	c := startCluster(t, localcluster.Options{Shape: shape})
	interrupted := c.fetchTopology()
	require.True(t, interrupted.SplitShard(topology.RoleCache, "r1", keyspace.AllSlots))
	c.requireSuccess("topology apply " + writeFile(t, string(config.FormatTopology(interrupted))))
	for range 2 { // The second run follows an interruption after the last step was stored.
		c.requireSuccess("topology split 0-16383")
	}
	c.requireFailure("topology split 0-99", "no shard has the slots")
	c.requireSuccess("topology drain replica-r1-1")
	c.requireSuccess("topology remove replica-r2-1")

	expected := c.fetchTopology()
	c = c.restartSupervisor(shape)
	require.Len(t, c.fetchTopology().ListAllNodes(), len(expected.ListAllNodes()))
	for _, before := range expected.ListAllNodes() {
		after, _ := c.fetchTopology().FindNode(before.Name)
		require.Equal(t, []any{before.Slots, before.State}, []any{after.Slots, after.State}, before.Name)
	}

	shape.Caches++
	c = c.restartSupervisor(shape)
	require.True(t, c.fetchStatus("cache-r2-2").IsReady)
	require.Equal(t, []keyspace.SlotRange{keyspace.AllSlots.GetPart(0, 2), keyspace.AllSlots.GetPart(1, 2)}, c.fetchTopology().ListShards(topology.RoleCache, ""))
}
