package main

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/fleet"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/loopback"
)

// runsCommandVariable makes the test binary act as freshpath. Child processes inherit it.
const runsCommandVariable = "FRESHPATH_TEST_RUNS_COMMAND"

var poller = testenv.Poller{Timeout: testcluster.WaitTimeout, Interval: 50 * time.Millisecond}

func TestMain(m *testing.M) {
	if os.Getenv(runsCommandVariable) != "" {
		main()
	}
	if err := os.Setenv(runsCommandVariable, "1"); err != nil {
		panic(err)
	}
	m.Run()
}

func newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	require.NoError(t, err)
	return exec.CommandContext(context.Background(), executable, arguments...)
}

// runProcess returns standard output and standard error together.
func runProcess(t *testing.T, arguments ...string) (output string, exitCode int) {
	t.Helper()
	executable, err := os.Executable()
	require.NoError(t, err)
	return testcluster.RunProgram(t, executable, arguments...)
}

// startProcess returns a function that stops the process, which also runs when the test ends.
func startProcess(t *testing.T, arguments ...string) (stop func()) {
	t.Helper()
	var output bytes.Buffer
	command := newCommand(t, arguments...)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	stop = func() {
		if command.ProcessState == nil {
			_ = command.Process.Signal(syscall.SIGTERM)
			if err := command.Wait(); err != nil || t.Failed() {
				t.Errorf("%v ended with error=%v:\n%s", arguments, err, &output)
			}
		}
	}
	t.Cleanup(stop)
	return stop
}

func writeFile(t *testing.T, content string) string {
	return testcluster.WriteFile(t, "input.yaml", content)
}

func findFreePort(t *testing.T, portCount int) string {
	port, err := loopback.FindFreePorts(portCount)
	require.NoError(t, err)
	return strconv.Itoa(port)
}

// testCluster is a local cluster whose nodes are processes of the test binary.
type testCluster struct {
	*localcluster.Cluster
	t         *testing.T
	directory string
	options   localcluster.Options
}

func startCluster(t *testing.T, options localcluster.Options) *testCluster {
	t.Helper()
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	options.AllowsFaults = true
	return &testCluster{Cluster: testcluster.Start(t, options), t: t, directory: options.Directory, options: options}
}

// restartSupervisor stops the cluster and starts it on the same directory, as `cluster up` does.
func (c *testCluster) restartSupervisor(shape localcluster.Shape) *testCluster {
	c.t.Helper()
	c.Stop()
	return startCluster(c.t, localcluster.Options{Directory: c.directory, Shape: shape})
}

// runCommand runs the space-separated commandLine against the cluster.
func (c *testCluster) runCommand(commandLine string) (output string, exitCode int) {
	c.t.Helper()
	return runProcess(c.t, append(strings.Fields(commandLine), "--dir", c.directory)...)
}

func (c *testCluster) requireSuccess(commandLine string) (output string) {
	c.t.Helper()
	output, exitCode := c.runCommand(commandLine)
	require.Zero(c.t, exitCode, "%s:\n%s", commandLine, output)
	return output
}

func (c *testCluster) requireFailure(commandLine, expectedText string) (output string) {
	c.t.Helper()
	output, exitCode := c.runCommand(commandLine)
	require.NotZero(c.t, exitCode, "%s:\n%s", commandLine, output)
	require.Contains(c.t, output, expectedText)
	return output
}

func (c *testCluster) fetchTopology() *topology.Map {
	c.t.Helper()
	var addresses []string
	for _, member := range c.GetManifest().Nodes {
		addresses = append(addresses, member.HTTPAddress)
	}
	document, err := fleet.FetchDocument(c.t.Context(), addresses)
	require.NoError(c.t, err)
	return document.Topology
}

// fetchStatus returns the zero value if the node is not listed or does not answer.
func (c *testCluster) fetchStatus(name string) node.Status {
	member, _ := c.fetchTopology().FindNode(name)
	status, _ := node.FetchStatus(c.t.Context(), member.HTTPAddress)
	return status
}

// joinNode starts a node from a seed, and returns once it is active and ready and has removed the node that it replaces.
func (c *testCluster) joinNode(role topology.Role, region, replacedName string) (joined topology.Node, stop func()) {
	c.t.Helper()
	port := findFreePort(c.t, 3)
	seed := c.fetchTopology().Nodes[0].HTTPAddress
	stop = startProcess(c.t, "node", "--seed", seed, "--role", string(role), "--region", region, "--replaces", replacedName,
		"--host", "localhost", "--base-port", port, "--data-dir", c.t.TempDir())
	expected := topology.Node{Role: role}
	basePort, _ := strconv.Atoi(port)
	expected.AssignAddresses("localhost", basePort)
	poller.WaitUntil(c.t, "the new "+string(role)+" was active", func() bool {
		placement := c.fetchTopology()
		_, hasReplaced := placement.FindNode(replacedName)
		joined, _ = settings.FindByAddress(placement, expected.NodeAddress)
		status := c.fetchStatus(joined.Name)
		return !hasReplaced && status.IsReady && status.State == node.StateActive
	})
	return joined, stop
}
