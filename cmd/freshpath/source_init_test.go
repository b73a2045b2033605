package main

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/volatile"
)

const soleMemberName = "source-r1-0"

// removeEvidence has the effect of a reboot on the stopped sole member.
func (c *testCluster) removeEvidence() {
	store, err := volatile.OpenStore()
	require.NoError(c.t, err)
	require.NoError(c.t, store.Remove(filepath.Join(c.directory, soleMemberName)))
}

func (c *testCluster) rebootSoleMember() {
	c.requireSuccess("fault kill " + soleMemberName)
	c.removeEvidence()
	c.requireSuccess("fault restart " + soleMemberName)
}

func (c *testCluster) waitForSuccess(commandLine string) {
	poller.WaitUntil(c.t, "the success of "+commandLine, func() bool {
		_, exitCode := c.runCommand(commandLine)
		return exitCode == 0
	})
}

func TestOperatorInitializesAndResumesSecuredSource(t *testing.T) {
	t.Parallel()
	c, basePort := &testCluster{t: t, directory: t.TempDir()}, findBasePort(t, smallShape.CountPorts())
	t.Cleanup(c.removeEvidence)
	startProcess(t, "cluster", "up", "--dir", c.directory, "--base-port", strconv.Itoa(basePort), "--manual-init",
		"--secure", "--faults", "--sources=1", "--regions=1", "--replicas=1", "--caches=1", "--views=0")
	placement, err := localcluster.PlanTopology(smallShape, basePort)
	require.NoError(t, err)
	poller.WaitUntil(t, "the start of the nodes", func() bool {
		_, err := os.Stat(filepath.Join(c.directory, soleMemberName))
		return err == nil
	})
	callSource := func(command, accessFlag string, expectedCode int, expectedText string) {
		output, exitCode := runProcess(t, "source", command, "--address", placement.Nodes[0].HTTPAddress, accessFlag,
			"--ca-file", filepath.Join(c.directory, "security", "ca.crt"))
		require.Contains(t, output, expectedText)
		require.Equal(t, expectedCode, exitCode, output)
	}
	identityFlag := "--identity-dir=" + filepath.Join(c.directory, "security", "node")
	callSource("resume", identityFlag, 1, "`freshpath source init`")
	tokenFlag := "--token-file=" + filepath.Join(c.directory, "security", "admin.token")
	callSource("init", tokenFlag, 1, "--identity-dir")
	output, _ := runProcess(t, "status", "--address", placement.Nodes[0].HTTPAddress, tokenFlag,
		"--ca-file", filepath.Join(c.directory, "security", "ca.crt"))
	require.Contains(t, output, "--identity-dir")
	output, _ = runProcess(t, "status", "--address", placement.Nodes[0].HTTPAddress, identityFlag)
	require.Contains(t, output, soleMemberName+" waits for `freshpath source init`")
	require.NoFileExists(t, filepath.Join(c.directory, localcluster.ManifestFileName))
	require.Contains(t, c.requireSuccess("source init"), "the source is initialized")
	c.waitForSuccess("set price:a 4711")
	callSource("init", identityFlag, 0, "already initialized")
	c.requireFailure("source init --standalone", "is_standalone=false")

	c.rebootSoleMember()
	require.Regexp(t, soleMemberName+`: resumes .* commit_index=[1-9]`, c.requireSuccess("source resume"))
	require.NotContains(t, c.requireSuccess("source resume --standalone"), "resumes")
	c.rebootSoleMember()
	c.waitForSuccess("set price:b 1")
	require.Contains(t, c.requireSuccess("get price:a"), "4711")
}

func TestClusterUpCreatesStandaloneSource(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{Shape: smallShape})
	output, exitCode := runProcess(t, c.addSeed(buildJoinArguments(t, topology.RoleSource))...)
	require.NotZero(t, exitCode)
	require.Contains(t, output, "to a standalone source")
	c.rebootSoleMember()
	c.waitForSuccess("set price:a 1")

	c.requireSuccess("fault restart --wipe " + soleMemberName)
	c.requireFailure("source init", "every source member is empty, but node")
	c.Stop()
	_, err := localcluster.Start(t.Context(), c.options)
	require.ErrorContains(t, err, "every source member is empty, but node")
}

// cancelingWriter calls cancel at each write.
type cancelingWriter struct {
	text   strings.Builder
	cancel context.CancelFunc
}

func (w *cancelingWriter) Write(data []byte) (int, error) {
	defer w.cancel()
	return w.text.Write(data)
}

// requireWaitForResume starts the stopped cluster after a reboot of its sole member, without --manual-init.
func (c *testCluster) requireWaitForResume() {
	c.removeEvidence()
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	options, log := c.options, &cancelingWriter{cancel: cancel}
	options.IsManualInit = false
	options.Logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelWarn}))
	resumed, err := localcluster.Start(ctx, options)
	if err == nil {
		resumed.Stop()
	}
	require.ErrorIs(c.t, err, context.Canceled)
	require.Contains(c.t, log.text.String(), "freshpath source resume")
}

func TestClusterUpResumesNoSourceThatCanGrow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{Shape: smallShape, IsManualInit: true})
	c.requireSuccess("set price:a 4711")
	c.Stop()
	c.requireWaitForResume()

	// The directory of an earlier release lacks this file.
	require.NoError(t, os.Remove(filepath.Join(c.directory, "supervisor", "origin.json")))
	c.requireWaitForResume()
	require.Contains(t, startCluster(t, c.options).requireSuccess("get price:a"), "4711")
}

func TestClusterUpDoesNotResumeShrunkSource(t *testing.T) {
	t.Parallel()
	shape := smallShape
	shape.Sources = 3
	c := startCluster(t, localcluster.Options{Shape: shape})
	c.waitForSuccess("topology remove source-r1-2 --force")
	c.waitForSuccess("topology remove source-r1-1 --force")
	poller.WaitUntil(t, "one voter remained", func() bool {
		voters, _ := c.fetchStatus(soleMemberName).Details["voters"].([]any)
		return len(voters) == 1
	})
	c.Stop()
	c.requireWaitForResume()
}
