package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
)

func TestBuildersWithoutViewsRestartAndJoin(t *testing.T) {
	t.Parallel()
	shape := smallShape
	shape.Views = 1
	cluster := startCluster(t, localcluster.Options{Shape: shape, ConfigFile: writeConfig(t, "30s")})
	cluster.requireSuccess("cluster restart --timeout 1m view")
	cluster.joinNode(topology.RoleView, "r1", "view-r1-0")
}

func TestRestartNeedsNoSource(t *testing.T) {
	t.Parallel()
	shape := smallShape
	shape.Replicas = 2
	cluster := startCluster(t, localcluster.Options{Shape: shape})
	cluster.requireSuccess("fault kill source")
	poller.WaitUntil(t, "the replicas lagged", func() bool {
		return min(*cluster.fetchStatus("replica-r1-0").AgeMilliseconds, *cluster.fetchStatus("replica-r1-1").AgeMilliseconds) > node.CurrentAge.Milliseconds()
	})
	startID := cluster.fetchStatus("replica-r1-0").StartID
	cluster.requireSuccess("cluster restart --timeout 1m replica-r1-0")
	require.NotEqual(t, startID, cluster.fetchStatus("replica-r1-0").StartID)

	cluster.requireSuccess("fault kill replica-r1-1")
	cluster.requireFailure("cluster restart --timeout 1s replica-r1-0", "too few ready nodes")
}

func TestCachesAreOperatedWithoutABuilder(t *testing.T) {
	t.Parallel()
	shape := smallShape
	shape.Views, shape.Caches = 1, 2
	cluster := startCluster(t, localcluster.Options{Shape: shape})
	cluster.requireSuccess("fault kill view")
	poller.WaitUntil(t, "the caches' views lagged", func() bool {
		return min(*cluster.fetchStatus("cache-r1-0").AgeMilliseconds, *cluster.fetchStatus("cache-r1-1").AgeMilliseconds) > node.CurrentAge.Milliseconds()
	})
	t.Run("restart", func(t *testing.T) {
		output, exitCode := cluster.runCommand("cluster restart --timeout 30s cache-r1-1")
		require.Zero(t, exitCode, output)
	})
	cluster.requireSuccess("fault kill cache-r1-1")
	t.Run("removal of the last running cache", func(t *testing.T) {
		output, _ := cluster.runCommand("topology drain --timeout 1s cache-r1-0")
		require.Contains(t, output, "too few ready nodes")
	})
	cluster.joinNode(topology.RoleCache, "r1", "cache-r1-1")
}

func TestRestartFollowsASymbolicLink(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the test reads /proc")
	}
	executable, err := os.Executable()
	require.NoError(t, err)
	content, err := os.ReadFile(executable)
	require.NoError(t, err)
	link, nextRelease := filepath.Join(t.TempDir(), "freshpath"), filepath.Join(t.TempDir(), "next")
	// A concurrent fork would inherit the descriptor, and the file could not be executed while that is open.
	syscall.ForkLock.RLock()
	err = os.WriteFile(nextRelease, content, 0o700)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
	require.NoError(t, os.Symlink(executable, link))

	cluster := &testCluster{t: t, directory: t.TempDir()}
	supervisor := exec.CommandContext(t.Context(), link, "cluster", "up", "--dir", cluster.directory, "--base-port=0", "--regions=1", "--sources=1", "--replicas=1", "--caches=1", "--views=0")
	supervisor.Cancel = func() error { return supervisor.Process.Signal(syscall.SIGTERM) }
	require.NoError(t, supervisor.Start())
	t.Cleanup(func() { _ = supervisor.Wait() })
	var manifest localcluster.Manifest
	poller.WaitUntil(t, "the cluster was ready", func() bool {
		manifest, err = localcluster.ReadManifest(cluster.directory)
		return err == nil
	})
	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink(nextRelease, link))
	cluster.requireSuccess("cluster restart --pause 0s")
	for _, member := range manifest.Nodes {
		actual, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", member.PID))
		require.NoError(t, err)
		require.Equal(t, nextRelease, actual, member.Name)
	}
}

func TestClusterStartsAgainUnderAJoinedLeader(t *testing.T) {
	t.Parallel()
	basePort, err := strconv.Atoi(findFreePort(t, smallShape.CountPorts()))
	require.NoError(t, err)
	cluster := startCluster(t, localcluster.Options{
		Shape: smallShape, BasePort: basePort, ConfigFile: writeConfig(t, "30s"), IsManualInit: true,
	})
	cluster.requireSuccess("set price:a 1")
	first, _ := cluster.joinNode(topology.RoleSource, "r1", "")
	second, _ := cluster.joinNode(topology.RoleSource, "r1", "")
	fetchStatuses := func() []node.Status {
		statuses, _ := node.FetchStatuses(t.Context(), []string{first.HTTPAddress, second.HTTPAddress})
		return statuses
	}
	poller.WaitUntil(t, "the joined members voted", func() bool {
		voters, _ := fetchStatuses()[0].Details["voters"].([]any)
		return len(voters) == 3
	})
	cluster.Stop()
	poller.WaitUntil(t, "a joined member led", func() bool {
		statuses := fetchStatuses()
		return statuses[0].IsLeader() || statuses[1].IsLeader()
	})
	options := cluster.options
	options.ReadyTimeout = poller.Timeout / 2
	startCluster(t, options).waitForValue("price:a", "1")
}

func TestSecuredClusterStartsWithoutTheAuthorityKey(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shape: smallShape, IsSecure: true})
	cluster.requireSuccess("set price:a 1")
	require.NoError(t, os.Remove(filepath.Join(cluster.directory, localcluster.SecurityDirectoryName, "ca.key")))
	cluster = cluster.restartSupervisor(smallShape)
	require.NotEmpty(t, cluster.GetManifest().IdentityDirectory)
	cluster.waitForValue("price:a", "1")
}

func TestSecuredDirectoryDoesNotStartWithoutItsIdentity(t *testing.T) {
	t.Parallel()
	securityDirectory := t.TempDir()
	_, err := security.Initialize(securityDirectory, nil)
	require.NoError(t, err)
	cluster := startCluster(t, localcluster.Options{Shape: smallShape})
	cluster.Stop()
	options := cluster.options
	options.IdentityDirectory = filepath.Join(securityDirectory, security.IdentityDirectoryName)
	startCluster(t, options).Stop()

	unsecured, err := localcluster.Start(t.Context(), cluster.options)
	if err == nil {
		unsecured.Stop()
	}
	require.ErrorContains(t, err, "belongs to a secured cluster")
	startCluster(t, options).requireSuccess("set price:a 1")
}
