package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

func startClusterWithStoppedCache(t *testing.T, shape localcluster.Shape, cacheName string) *testCluster {
	cluster := startCluster(t, localcluster.Options{Shape: shape, ConfigFile: writeConfig(t, "1m")})
	cluster.requireSuccess("topology drain " + cacheName)
	cluster.requireSuccess("fault kill " + cacheName)
	return cluster
}

func TestRestartSkipsAStoppedNodeAndNamesThoseWithoutAlternative(t *testing.T) {
	t.Parallel()
	shape := localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Caches: 2}
	cluster := startClusterWithStoppedCache(t, shape, "cache-r1-1")
	leaderName := cluster.fetchTopology().ListHolders(topology.RoleSource, keyspace.AllSlots)[0].Name
	startID := cluster.fetchStatus(leaderName).StartID
	output, exitCode := cluster.runCommand("cluster restart --pause 0s")
	require.Equal(t, 1, exitCode, output)
	require.Regexp(t, "were skipped.*\n  cache-r1-1: down", output)
	require.Contains(t, output, "too few alternatives to cache-r1-0")
	require.NotEqual(t, startID, cluster.fetchStatus(leaderName).StartID)
}

func TestSplitFinishesWithoutAStoppedNode(t *testing.T) {
	t.Parallel()
	shape := localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 4, Caches: 3}
	cluster := startClusterWithStoppedCache(t, shape, "cache-r1-2")
	output, exitCode := cluster.runCommand("topology split 0-16383 --timeout 1m")
	require.Equal(t, 1, exitCode, output)
	require.Regexp(t, "the split has finished, but.*\n  cache-r1-2: down", output)
	for _, role := range []topology.Role{topology.RoleCache, topology.RoleReplica} {
		require.Contains(t, cluster.fetchTopology().ListShards(role, ""), keyspace.AllSlots.GetPart(1, 2))
	}
}
