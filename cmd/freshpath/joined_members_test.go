package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/volatile"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// grownCluster is a testCluster with two caches, whose source has one planned member and two joined ones.
type grownCluster struct {
	*testCluster
	joinedMembers []topology.Node
	joinArguments [][]string
	stopFunctions []func()
}

func findBasePort(t *testing.T, portCount int) int {
	port, err := strconv.Atoi(findFreePort(t, portCount))
	require.NoError(t, err)
	return port
}

// startGrownCluster returns once the supervisor has stopped and a joined member leads.
func startGrownCluster(t *testing.T) *grownCluster {
	shape := smallShape
	shape.Caches = 2
	g := &grownCluster{testCluster: startCluster(t, localcluster.Options{
		Shape: shape, BasePort: findBasePort(t, shape.CountPorts()), ConfigFile: writeConfig(t, "30s"), ReadyTimeout: poller.Timeout,
		IsManualInit: true,
	})}
	for _, name := range []string{"joined-1", "joined-2"} {
		member, port := topology.Node{Name: name, Role: topology.RoleSource}, findBasePort(t, 3)
		member.AssignAddresses("localhost", port)
		g.joinedMembers = append(g.joinedMembers, member)
		g.joinArguments = append(g.joinArguments, []string{
			"node", "--seed", g.GetManifest().Nodes[0].HTTPAddress, "--name", name, "--role", "source", "--region", "r1",
			"--host", "localhost", "--base-port", strconv.Itoa(port), "--data-dir", t.TempDir(),
		})
	}
	g.startJoinedMembers()
	for _, member := range g.joinedMembers {
		poller.WaitUntil(t, member.Name+" had three voters", func() bool {
			status, _ := node.FetchStatus(t.Context(), member.HTTPAddress)
			voters, _ := status.Details["voters"].([]any)
			return len(voters) == 3
		})
	}
	version := g.fetchTopology().Version
	poller.WaitUntil(t, "the head had saved the topology", func() bool { return g.fetchStatus("replica-r1-0").Topology == version })
	g.Stop()
	g.submitChange(settings.Change{})
	return g
}

func (g *grownCluster) startJoinedMembers() {
	for _, arguments := range g.joinArguments {
		g.stopFunctions = append(g.stopFunctions, startProcess(g.t, arguments...))
	}
}

func (g *grownCluster) stopJoinedMembers() {
	for _, stop := range g.stopFunctions {
		stop()
	}
}

func (g *grownCluster) fetchJoinedTopology(member topology.Node) *topology.Map {
	document, err := node.FetchSettings(g.t.Context(), member.HTTPAddress)
	require.NoError(g.t, err)
	return document.Topology
}

// submitChange returns once both joined members have change.
func (g *grownCluster) submitChange(change settings.Change) {
	change.IsForced = true
	document, err := settings.SubmitChange(g.t.Context(), wire.TCP{}, g.fetchJoinedTopology(g.joinedMembers[0]), change)
	require.NoError(g.t, err)
	g.waitForJoinedTopology(document.Topology)
}

func (g *grownCluster) waitForJoinedTopology(expected *topology.Map) {
	for _, member := range g.joinedMembers {
		poller.WaitUntil(g.t, member.Name+" had the topology", func() bool { return g.fetchJoinedTopology(member).HasSameNodes(expected) })
	}
}

// startBeforeJoinedMembers starts the supervisor, and the joined members once isDue holds.
func (g *grownCluster) startBeforeJoinedMembers(isDue func() bool) {
	failures := make(chan error, 1)
	var started *localcluster.Cluster
	go func() {
		var err error
		started, err = localcluster.Start(g.t.Context(), g.options)
		failures <- err
	}()
	poller.WaitUntil(g.t, "the joined members were due", isDue)
	g.startJoinedMembers()
	require.NoError(g.t, <-failures)
	g.Cluster = started
	g.t.Cleanup(started.Stop)
}

func (g *grownCluster) requireDrainedCache() {
	placement := g.fetchTopology()
	cache, _ := placement.FindNode("cache-r1-1")
	require.Equal(g.t, topology.StateDrained, cache.State)
	g.waitForJoinedTopology(placement)
}

func TestStartKeepsAChangeOfSilentJoinedMembers(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]settings.Change{"drain": {Drain: []string{"cache-r1-1"}}, "removal": {Remove: []string{"cache-r1-0", "source-r1-0"}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGrownCluster(t)
			g.submitChange(change)
			expected, address := g.fetchJoinedTopology(g.joinedMembers[0]), g.GetManifest().Nodes[0].HTTPAddress
			g.stopJoinedMembers()
			g.startBeforeJoinedMembers(func() bool {
				_, err := node.FetchStatus(t.Context(), address)
				return err == nil
			})
			require.Equal(t, expected, g.fetchTopology())
			g.requireSuccess("set price:a 1")
		})
	}
}

// requireRefusedStart expects options to change a topology that has joinedNames.
func requireRefusedStart(t *testing.T, options localcluster.Options, joinedNames ...string) {
	t.Helper()
	requireStartError(t, options, fmt.Sprintf("joined_nodes=%v", joinedNames))
}

func TestChangedFlagsRevertNoChangeOfJoinedMembers(t *testing.T) {
	t.Parallel()
	g := startGrownCluster(t)
	changed := g.options
	changed.Shape.Caches++
	changed.BasePort = findBasePort(t, changed.Shape.CountPorts())
	requireRefusedStart(t, changed, "joined-1", "joined-2")
	g.submitChange(settings.Change{Drain: []string{"cache-r1-1"}})
	g.stopJoinedMembers()
	requireRefusedStart(t, changed, "joined-1", "joined-2")
	g.startJoinedMembers()
	g.testCluster = startCluster(t, g.options)
	g.requireDrainedCache()
}

func TestCopyForcesNoTopologyOnJoinedNodes(t *testing.T) {
	t.Parallel()
	portCount := smallShape.CountPorts()
	c := startCluster(t, localcluster.Options{
		Shape: smallShape, BasePort: findBasePort(t, portCount), ConfigFile: writeConfig(t, "30s"),
	})
	joined, _ := c.joinNode(topology.RoleCache, "r1", "")
	c.Stop()
	// No file tells a copy from a renamed directory.
	moved := c.options
	moved.Directory, moved.BasePort = filepath.Join(t.TempDir(), "copy"), findBasePort(t, portCount)
	require.NoError(t, os.Rename(c.directory, moved.Directory))
	requireRefusedStart(t, moved, joined.Name)
	require.NoError(t, os.Rename(moved.Directory, c.directory))

	c = startCluster(t, c.options)
	c.requireSuccess("topology remove " + joined.Name + " --timeout 1m")
	c.Stop()
	moved.Directory = c.directory
	startCluster(t, moved).requireSuccess("set price:a 1")
}

func TestEmptiedMemberKeepsTheJoinedMembers(t *testing.T) {
	t.Parallel()
	g := startGrownCluster(t)
	expected := g.fetchJoinedTopology(g.joinedMembers[0])
	require.NoError(t, os.RemoveAll(filepath.Join(g.directory, "source-r1-0")))
	for range 2 {
		g.testCluster = startCluster(t, g.options)
		require.Equal(t, expected, g.fetchTopology())
		g.Stop()
	}
}

func TestOldDiskKeepsTheChangesOfEarlierStarts(t *testing.T) {
	t.Parallel()
	shape := smallShape
	shape.Caches = 2
	c := startCluster(t, localcluster.Options{Shape: shape, ConfigFile: writeConfig(t, "30s")})
	c.Stop()
	dataDirectory, oldCopy := filepath.Join(c.directory, "source-r1-0"), t.TempDir()
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(dataDirectory)))
	c = c.restartSupervisor(shape)
	c.requireSuccess("topology remove cache-r1-1 --timeout 1m")
	shape.Caches = 3
	c = c.restartSupervisor(shape)
	c.Stop()
	for _, name := range []string{"source-r1-0", "replica-r1-0", "cache-r1-0", "cache-r1-1", "cache-r1-2"} {
		require.NoError(t, os.RemoveAll(filepath.Join(c.directory, name)))
		if store, err := volatile.OpenStore(); err == nil {
			require.NoError(t, store.Remove(filepath.Join(c.directory, name)))
		}
	}
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(oldCopy)))
	output := c.restartSupervisor(shape).requireSuccess("topology show")
	require.Contains(t, output, "cache-r1-2")
	require.NotContains(t, output, "cache-r1-1")
}

func TestClusterUpStartsWithoutAPlannedCache(t *testing.T) {
	t.Parallel()
	basePort := findBasePort(t, smallShape.CountPorts())
	c := startCluster(t, localcluster.Options{Shape: smallShape, BasePort: basePort, ConfigFile: writeConfig(t, "30s")})
	cache, _ := c.joinNode(topology.RoleCache, "r1", "cache-r1-0")
	c.Stop()
	startProcess(t, "cluster", "up", "--dir", c.directory, "--base-port", strconv.Itoa(basePort), "--sources=1", "--regions=1", "--replicas=1", "--caches=1", "--views=0")
	poller.WaitUntil(t, "cluster.json was written", func() bool {
		_, err := localcluster.ReadManifest(c.directory)
		return err == nil
	})
	c.requireFailure("set price:a 1", "pass --address")
	poller.WaitUntil(t, "a write through the joined cache had succeeded", func() bool {
		_, exitCode := runProcess(t, "set", "price:a", "1", "--address", cache.RESPAddress)
		return exitCode == 0
	})
}

func TestRestartKeepsANodeThatJoinedAtEarlierPorts(t *testing.T) {
	t.Parallel()
	const name = "cache-r1-0"
	shape := smallShape
	shape.Caches = 2
	earlierPort := findBasePort(t, shape.CountPorts())
	c := startCluster(t, localcluster.Options{Shape: shape, BasePort: earlierPort, ConfigFile: writeConfig(t, "30s"), ReadyTimeout: poller.Timeout})
	expected, _ := c.fetchTopology().FindNode(name)
	options := c.options
	options.BasePort = findBasePort(t, shape.CountPorts())
	c.Stop()
	c = startCluster(t, options)
	c.requireSuccess("topology remove " + name + " --force --timeout 1m")
	seed, _ := c.fetchTopology().FindNode("source-r1-0")
	startProcess(t, "node", "--seed", seed.HTTPAddress, "--name", name, "--role", "cache", "--region", "r1",
		"--base-port", strconv.Itoa(earlierPort), "--data-dir", t.TempDir())
	poller.WaitUntil(t, "the cache had joined", func() bool {
		listed, _ := c.fetchTopology().FindNode(name)
		return listed == expected
	})
	c.Stop()
	actual, _ := startCluster(t, options).fetchTopology().FindNode(name)
	require.Equal(t, expected.NodeAddress, actual.NodeAddress)
}
