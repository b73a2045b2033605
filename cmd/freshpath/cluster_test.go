package main

import (
	"net"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

var smallShape = localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Caches: 1}

func writeConfig(t *testing.T, budget string) string {
	return writeFile(t, "paths: {prices: {tables: [price], budget: "+budget+"}}\n")
}

func (c *testCluster) waitForValue(key, expected string) {
	c.t.Helper()
	poller.WaitUntil(c.t, key+" had the value "+expected, func() bool {
		output, _ := c.runCommand("get --raw " + key)
		return output == expected
	})
}

func TestConfigApplyNamesHazardsAndUnconfirmedNodes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shape: smallShape})
	cluster.requireFailure("config apply "+writeConfig(t, "7"), "input.yaml:1: paths.prices.budget")
	cluster.requireFailure("config apply "+writeConfig(t, "7s"), "table order is in no path any more")
	require.Contains(t, cluster.requireSuccess("config show"), "order_status")
	require.Contains(t, cluster.requireSuccess("config apply --timeout 1m --force "+writeConfig(t, "7s")), "3 of 3 nodes have confirmed")
	require.Contains(t, cluster.requireSuccess("config show --yaml"), "budget: 7s")

	cluster.requireSuccess("fault kill cache")
	cluster.requireFailure("config apply --timeout 5s "+writeConfig(t, "8s"),
		"can serve under the old settings, unless they reach the cluster:\n  cache-r1-0: down")
	cluster.requireSuccess("fault restart cache")
	poller.WaitUntil(t, "the cache had the new configuration", func() bool { return cluster.fetchStatus("cache-r1-0").Config == 3 })
}

func TestRestartAppliesConfigurationAndPorts(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{Directory: t.TempDir(), Shape: smallShape, ConfigFile: writeConfig(t, "6s")}
	cluster := startCluster(t, options)
	cluster.requireSuccess("set price:a 1")
	cluster.requireSuccess("config apply --timeout 1m " + writeConfig(t, "7s"))
	cluster.Stop()

	options.ConfigFile, options.Shape.Caches = "", 2
	cluster = startCluster(t, options)
	require.Contains(t, cluster.requireSuccess("config show --yaml"), "budget: 7s")
	require.Contains(t, cluster.requireSuccess("topology show"), "cache-r1-1")
	cluster.Stop()

	options.ConfigFile = writeConfig(t, "8s")
	cluster = startCluster(t, options)
	require.Contains(t, cluster.requireSuccess("config show --yaml"), "budget: 8s")
	cluster.waitForValue("price:a", "1")
}

func TestNodesJoinFromASeedAndTakeOver(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t,
		localcluster.Options{Shape: smallShape, ConfigFile: writeConfig(t, "30s"), IsManualInit: true})
	cluster.requireSuccess("set price:a 1")
	original := cluster.requireSuccess("topology show")
	cluster.requireFailure("topology apply --force "+writeFile(t, strings.ReplaceAll(original, "source-r1-0", "other")), "more than half of the voters")
	cluster.requireFailure("topology split 0-16383", "add a cache first")
	cluster.requireFailure("topology remove cache-r1-9", `did you mean "cache-r1-0"?`)

	cluster.joinNode(topology.RoleCache, "r1", "")
	cluster.requireFailure("topology apply "+writeFile(t, original), "start from `freshpath topology show`")
	cluster.joinNode(topology.RoleReplica, "r1", "replica-r1-0")
	member, _ := cluster.joinNode(topology.RoleSource, "r1", "source-r1-0")
	poller.WaitUntil(t, "the new member was the only voter", func() bool {
		voters, _ := cluster.fetchStatus(member.Name).Details["voters"].([]any)
		return len(voters) == 1 && voters[0] == member.Name
	})
	cluster.requireSuccess("fault kill source,replica")
	cluster.requireSuccess("topology split 0-16383")
	require.Contains(t, cluster.requireSuccess("cluster restart --pause 0s"), "(4 of 4)")
	cluster.waitForValue("price:a", "1")
}

func TestGenerateWarnsOfRegionWithOneCache(t *testing.T) {
	t.Parallel()
	for flag, expectedCount := range map[string]int{"--shards=1": 2, "--shards=2": 0, "--caches=2": 0} {
		var warnings strings.Builder
		command := newCommand(t, "topology", "generate", "--caches=1", flag, "east=e1", "west=w1")
		command.Stderr = &warnings
		content, err := command.Output()
		require.NoError(t, err, &warnings)
		require.NotContains(t, string(content), "warning")
		require.Equal(t, expectedCount, strings.Count(warnings.String(), "has one cache"), flag)
	}
}

func TestHostsRunOneGeneratedTopology(t *testing.T) {
	t.Parallel()
	hosts := []string{"127.0.0.1", "127.0.0.2"}
	listener, err := net.Listen("tcp", hosts[1]+":0")
	if err != nil {
		t.Skipf("the loopback interface lacks a second address: %v", err)
	}
	require.NoError(t, listener.Close())
	content, exitCode := runProcess(t, "topology", "generate", "--sources=1", "--views=0", "--replicas=1", "--base-port", findFreePort(t, 8), "east="+strings.Join(hosts, ","))
	require.Zero(t, exitCode, content)
	topologyFile, cluster := writeFile(t, content), &testCluster{t: t}
	for _, host := range hosts {
		cluster.directory = t.TempDir()
		startProcess(t, "cluster", "host", "--topology", topologyFile, "--host", host, "--dir", cluster.directory)
	}
	waitUntilReady := func() {
		poller.WaitUntil(t, "every node was ready", func() bool {
			output, _ := cluster.runCommand("status")
			return strings.Contains(output, "4 of 4 nodes are ready")
		})
	}
	findReplicaPID := func() int {
		manifest, err := localcluster.ReadManifest(cluster.directory)
		require.NoError(t, err)
		require.Zero(t, manifest.SelectNodes(topology.RoleSource, "")[0].PID)
		return manifest.SelectNodes(topology.RoleReplica, "")[0].PID
	}
	poller.WaitUntil(t, "status named the command", func() bool {
		output, _ := cluster.runCommand("status")
		return strings.Contains(output, "waits for `freshpath source init`")
	})
	cluster.requireSuccess("source init")
	waitUntilReady()
	cluster.requireSuccess("set price:a 1")
	poller.WaitUntil(t, "cluster.json had the cluster ID", func() bool {
		manifest, _ := localcluster.ReadManifest(cluster.directory)
		return manifest.ClusterID != ""
	})

	pid := findReplicaPID()
	require.Positive(t, pid)
	process, err := os.FindProcess(pid)
	require.NoError(t, err)
	require.NoError(t, process.Kill())
	poller.WaitUntil(t, "the replica had a new process", func() bool { return findReplicaPID() != pid })
	waitUntilReady()
	cluster.waitForValue("price:a", "1")
}

func TestInvalidUsageNamesTheCause(t *testing.T) {
	t.Parallel()
	topologyFile := writeFile(t, `nodes:
  - {name: source, role: source, region: r1, node_address: "db.invalid:1", http_address: 2}
  - {name: head, role: replica, region: r1, node_address: 3, http_address: 4, is_head: true}`)
	nodeCommand := "node --data-dir " + t.TempDir()
	for commandLine, expected := range map[string]string{
		nodeCommand: "pass either --topology with --name, or --seed",
		nodeCommand + " --seed 127.0.0.1:1 --role cache":                                     "--seed needs --role and --region",
		nodeCommand + " --seed 127.0.0.1:1 --role cache --region r1 --slots 9-1":             "--slots: expected an inclusive range",
		nodeCommand + " --seed 127.0.0.1:1 --role cache --region r1 --base-port 65534":       "the node's ports must be from 1 to 65535",
		nodeCommand + " --name source --topology " + topologyFile:                            "db.invalid:1 is not on loopback",
		nodeCommand + " --name haed --topology " + topologyFile:                              `did you mean "head"?`,
		"cluster host --host localhost --dir " + t.TempDir() + " --topology " + topologyFile: `has no node on host "localhost"`,
		"cluster up --shards 0 --dir " + t.TempDir():                                         "--shards=0: expected a count from 1",
		"topology generate host1":                                                            "expected REGION=HOST",
		"config show --dir " + t.TempDir():                                                   "no cluster is ready",
	} {
		output, exitCode := runProcess(t, strings.Fields(commandLine)...)
		require.NotZero(t, exitCode, commandLine)
		require.Contains(t, output, expected, commandLine)
	}
}
