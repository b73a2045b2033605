package upgrade

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/role/source/postgres"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/testing/sqlstore"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

var (
	isEnabled = flag.Bool("rolling", false, "run TestRollingUpgrade")
	isLong    = flag.Bool("long", false,
		"use three distant regions, gateways, more keys and more load, and kill a node of each role")

	previousExecutable = flag.String("previous", "", "executable to upgrade from (default: this source tree)")
	nextExecutable     = flag.String("next", "", "executable with a later cluster version (default: nextReleaseEdits)")
)

var poller = testenv.Poller{Timeout: testcluster.WaitTimeout, Interval: 50 * time.Millisecond}

// cluster runs its nodes from one symbolic link, which an operator points to a release.
type cluster struct {
	*localcluster.Cluster
	t *testing.T
	// ctx has the nodes' access.
	ctx             context.Context
	directory, link string
	previous, next  string
	configText      string
	keyCount        int
	// database is nil with the embedded source.
	database  *sqlstore.Database
	startedAt time.Time
}

func TestRollingUpgrade(t *testing.T) {
	if !*isEnabled {
		t.Skip("pass -rolling; the test allows no refusal, so it must not share its cores with every other package")
	}
	previous, next := *previousExecutable, *nextExecutable
	if previous == "" {
		previous = testcluster.BuildExecutable(t)
	}
	if next == "" {
		next = buildNextRelease(t)
	}
	// Each roll has one victim. Upgrades and rollbacks alternate.
	victims, rates := []string{"cache", "leader", "replica"}, workload.Rates{Reads: 100, Writes: 20}
	keyCount := 8000
	if *isLong {
		victims = []string{"cache", "leader", "replica", "view", "gateway", "cache", "leader"}
		rates, keyCount = workload.Rates{Reads: 500, Writes: 50}, 200_000
	}
	for _, source := range []string{"embedded", "postgres"} {
		t.Run(source, func(t *testing.T) {
			c := &cluster{t: t, previous: previous, next: next, keyCount: keyCount, configText: "{}\n"}
			c.start(source == "postgres")
			c.runUnderLoad(rates, func() {
				c.startedAt = time.Now()
				for i, victim := range victims {
					c.roll([]string{next, previous}[i%2], victim)
				}
				c.finalizeVersion()
				c.requirePreviousIsRefused()
			})
		})
	}
}

func (c *cluster) start(usesPostgres bool) {
	t := c.t
	c.directory, c.link = t.TempDir(), filepath.Join(t.TempDir(), "freshpath")
	c.install(c.previous)
	options := localcluster.Options{
		Directory: c.directory, Executable: c.link, AllowsFaults: true, IsSecure: true,
		Shape: localcluster.Shape{Sources: 3, Regions: 1, Shards: 1, Replicas: 2, Views: 2, Caches: 2},
	}
	if *isLong {
		options.Shape.Regions, options.Shape.Views, options.Shape.Gateways = 3, 1, 1
		// The previous release needs heads.
		options.Shape.KeepsHeads = true
		options.RoundTrips = []time.Duration{30 * time.Millisecond, 60 * time.Millisecond, 80 * time.Millisecond}
	}
	if usesPostgres {
		url := pgtest.FormatURL(pgtest.StartServer(t, pgtest.ConnectorSettings...))
		database, err := sqlstore.Create(t.Context(), url, options.Shape.Sources)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, database.Remove()) })
		c.database, c.configText = database, database.Config.Text
		options.NodeEnvironment = []string{postgres.URLVariable + "=" + url}
	}
	options.ConfigFile = testcluster.WriteFile(t, "config.yaml", c.configText)
	c.Cluster = testcluster.Start(t, options)
	identity, err := security.LoadIdentity(c.GetManifest().IdentityDirectory)
	require.NoError(t, err)
	c.ctx = security.WithAccess(t.Context(), identity.GetAccess())
}

func (c *cluster) install(executable string) {
	require.NoError(c.t, os.Symlink(executable, c.link+".new"))
	require.NoError(c.t, os.Rename(c.link+".new", c.link))
}

// runCommand runs a command of the installed executable on the cluster, and returns its output.
func (c *cluster) runCommand(expectedExitCode int, arguments string) string {
	c.t.Helper()
	c.t.Logf("%.1fs: %s", time.Since(c.startedAt).Seconds(), arguments)
	output, exitCode := testcluster.RunProgram(c.t, c.link, append(strings.Fields(arguments), "--dir", c.directory)...)
	require.Equal(c.t, expectedExitCode, exitCode, output)
	return output
}

// findNode returns the leader, or the first node of a role.
func (c *cluster) findNode(selector string) (found localcluster.ManifestNode) {
	if selector != "leader" {
		return c.GetManifest().SelectNodes(topology.Role(selector), "")[0]
	}
	poller.WaitUntil(c.t, "the source had a leader", func() bool {
		return slices.ContainsFunc(c.GetManifest().Nodes, func(member localcluster.ManifestNode) bool {
			status, _ := node.FetchStatus(c.ctx, member.HTTPAddress)
			found = member
			return status.IsLeader()
		})
	})
	return found
}

func (c *cluster) waitUntilCurrent(member localcluster.ManifestNode) (status node.Status) {
	poller.WaitUntil(c.t, member.Name+" was current", func() bool {
		status, _ = node.FetchStatus(c.ctx, member.HTTPAddress)
		return status.IsCurrent()
	})
	return status
}

func (c *cluster) restartKilledNode(member localcluster.ManifestNode) {
	c.runCommand(0, "fault restart "+member.Name)
	c.waitUntilCurrent(member)
}

func (c *cluster) readNewestVersion(executable string) version.Cluster {
	output, _ := testcluster.RunProgram(c.t, executable, "version", "--json")
	var described node.Status
	require.NoError(c.t, json.Unmarshal([]byte(output), &described), output)
	return described.SupportedClusterVersions.Max
}

// requireVersions requires that every node runs the executable running, at the newest cluster version of activated.
func (c *cluster) requireVersions(running, activated string) {
	expected := [2]version.Cluster{c.readNewestVersion(running), c.readNewestVersion(activated)}
	for _, member := range c.GetManifest().Nodes {
		status := c.waitUntilCurrent(member)
		actual := [2]version.Cluster{status.SupportedClusterVersions.Max, status.ClusterVersion}
		require.Equal(c.t, expected, actual, member.Name)
	}
	require.Contains(c.t, c.runCommand(0, "status"), fmt.Sprintf("Cluster version: %d.", expected[1]))
	if *nextExecutable == "" {
		c.requireNextReleaseFormats(activated == c.next)
	}
}

// requireNextReleaseFormats checks the effects of nextReleaseEdits on each node.
func (c *cluster) requireNextReleaseFormats(isFinalized bool) {
	for _, member := range c.GetManifest().Nodes {
		if document, err := settings.ReadFile(vfs.Default, member.DataDirectory); isFinalized {
			require.ErrorIs(c.t, err, version.ErrUnsupported)
		} else {
			require.NoError(c.t, err)
			content, err := json.Marshal(document)
			require.NoError(c.t, err)
			require.Contains(c.t, string(content), addedSettingsField, member.Name)
		}
		if member.Role == topology.RoleSource && c.database == nil {
			poller.WaitUntil(c.t, "the log entries had the format of the cluster version", func() bool {
				log, err := os.ReadFile(member.LogFile)
				require.NoError(c.t, err)
				isUsed := strings.Contains(string(log), gatedEntryMessage)
				require.True(c.t, isFinalized || !isUsed, "node=%s has a gated entry before the finalization", member.Name)
				return isUsed == isFinalized
			})
		}
	}
}

// roll replaces every node's binary. A victim is dead while the nodes of the other roles restart.
func (c *cluster) roll(executable, victimSelector string) {
	c.install(executable)
	victim := c.findNode(victimSelector)
	var peerNames, otherNames []string
	for _, member := range c.GetManifest().Nodes {
		if member.Role != victim.Role {
			otherNames = append(otherNames, member.Name)
		} else if member.Name != victim.Name {
			peerNames = append(peerNames, member.Name)
		}
	}
	restartCommand := "cluster restart --pause=200ms "
	if *isLong {
		restartCommand = "cluster restart "
	}
	c.runCommand(0, "fault kill "+victim.Name)
	c.runCommand(0, restartCommand+strings.Join(otherNames, " "))
	c.restartKilledNode(victim)

	olderNames := otherNames
	if executable == c.next {
		olderNames = peerNames
	}
	refusal := c.runCommand(1, "cluster finalize")
	for _, name := range olderNames {
		require.Contains(c.t, refusal, name+": its binary supports only")
	}
	require.Equal(c.t, 2, strings.Count(c.runCommand(0, "status"), "Binary "))

	c.runCommand(0, restartCommand+strings.Join(peerNames, " "))
	c.configText += "# This line makes the leader rewrite the settings.\n"
	c.runCommand(0, "config apply "+testcluster.WriteFile(c.t, "config.yaml", c.configText))
	c.requireVersions(executable, c.previous)
}

func (c *cluster) finalizeVersion() {
	require.Contains(c.t, c.runCommand(0, "status"), "`freshpath cluster finalize` turns on")
	builder := c.findNode("view")
	c.runCommand(0, "fault kill "+builder.Name)
	require.Contains(c.t, c.runCommand(1, "cluster finalize"), builder.Name+": its version is unknown")
	c.restartKilledNode(builder)
	c.requireVersions(c.next, c.previous)

	// The leader dies as soon as it has the version, which other nodes and the command may not know of yet.
	leader := c.findNode("leader")
	command := exec.CommandContext(c.ctx, c.link, "cluster", "finalize", "--dir", c.directory)
	command.Stdout, command.Stderr = c.t.Output(), c.t.Output()
	require.NoError(c.t, command.Start())
	testenv.Poller{Timeout: poller.Timeout, Interval: time.Millisecond}.WaitUntil(c.t, "it had finalized", func() bool {
		status, err := node.FetchStatus(c.ctx, leader.HTTPAddress)
		return err == nil && status.ClusterVersion == status.SupportedClusterVersions.Max
	})
	_, err := c.InjectFault(c.ctx, localcluster.Action{Kind: localcluster.ActionKill, Nodes: leader.Name})
	require.NoError(c.t, err)
	c.findNode("leader")
	c.restartKilledNode(leader)
	require.NoError(c.t, command.Wait())
	require.Contains(c.t, c.runCommand(0, "cluster finalize"), "already has version")
	c.requireVersions(c.next, c.next)
}

// requirePreviousIsRefused attempts a rollback after the finalization.
func (c *cluster) requirePreviousIsRefused() {
	const expectedError = "the binary is too old"
	replica := c.findNode("replica")
	c.install(c.previous)
	require.Contains(c.t, c.runCommand(1, "cluster restart"), expectedError)
	output, exitCode := testcluster.RunProgram(c.t, c.next, "cluster", "restart", "--dir", c.directory)
	require.Equal(c.t, 1, exitCode)
	require.Contains(c.t, output, expectedError)

	for i, restartCommand := range []string{"fault restart ", "fault restart --wipe "} {
		c.runCommand(0, "fault kill "+replica.Name)
		expectedHashes := hashFiles(c.t, replica.DataDirectory)
		c.runCommand(0, restartCommand+replica.Name)
		poller.WaitUntil(c.t, "the earlier binary had exited", func() bool {
			log, _ := os.ReadFile(replica.LogFile)
			return len(regexp.MustCompile(`(?m)^freshpath: .*`+expectedError).FindAll(log, -1)) == i+1
		})
		if i == 0 {
			require.Equal(c.t, expectedHashes, hashFiles(c.t, replica.DataDirectory))
		}
	}
	c.install(c.next)
	c.restartKilledNode(replica)
	c.requireVersions(c.next, c.next)
}

func hashFiles(t *testing.T, directory string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		hashes[path] = sha256.Sum256(content)
		return err
	}))
	return hashes
}
