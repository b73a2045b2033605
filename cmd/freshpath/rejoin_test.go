package main

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

func startSmallestCluster(t *testing.T, sourceCount int) *testCluster {
	return startCluster(t, localcluster.Options{Shape: localcluster.Shape{Sources: sourceCount, Regions: 1, Shards: 1, Replicas: 1, Caches: 1, Views: 1}})
}

// buildJoinArguments returns the command of a node called joined, without its seed.
func buildJoinArguments(t *testing.T, role topology.Role) []string {
	return []string{"node", "--name", "joined", "--role", string(role), "--region", "r1", "--base-port", findFreePort(t, 3), "--data-dir", t.TempDir()}
}

func (c *testCluster) addSeed(arguments []string) []string {
	return append(slices.Clone(arguments), "--seed", c.fetchTopology().Nodes[0].HTTPAddress)
}

func (c *testCluster) waitForVoter(name string) {
	poller.WaitUntil(c.t, name+" voted", func() bool {
		voters, _ := c.fetchStatus(c.findLeader()).Details["voters"].([]any)
		return slices.Contains(voters, any(name))
	})
}

func TestSeedOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	original, other := startSmallestCluster(t, 1), startSmallestCluster(t, 1)
	arguments := buildJoinArguments(t, topology.RoleCache)
	stop := startProcess(t, original.addSeed(arguments)...)
	poller.WaitUntil(t, "the cache was ready", func() bool { return original.fetchStatus("joined").IsReady })
	stop()
	output, exitCode := runProcess(t, other.addSeed(arguments)...)
	require.NotZero(t, exitCode)
	require.Contains(t, output, "cluster ID mismatch")
}

func TestRemovedMemberRestartsWithItsCommand(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shape: testcluster.SmallestShape, IsManualInit: true})
	arguments := cluster.addSeed(buildJoinArguments(t, topology.RoleSource))
	stop := startProcess(t, arguments...)
	cluster.waitForVoter("joined")
	joined, _ := cluster.fetchTopology().FindNode("joined")
	cluster.requireSuccess("topology remove joined")
	isUnlisted := func() bool {
		status, _ := node.FetchStatus(t.Context(), joined.HTTPAddress)
		return status.State == node.StateUnlisted && status.Details["voters"] != nil
	}
	poller.WaitUntil(t, "the member knew of its removal", isUnlisted)
	stop()
	startProcess(t, arguments...)
	poller.WaitUntil(t, "the removed member ran again", isUnlisted)
}
