package node

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

const viewConfigText = `paths: {prices: {tables: [price, copy], budget: 5s, policy: refuse}}
cache: {max_memory: 1MiB}
views:
  copy: {from: "price:<id>", key: "copy:<id>", top: {limit: 1}, select: {value: row}}
`

// lineageCluster has every role. Only the gateway subscribes to the source.
type lineageCluster struct {
	*testCluster
	names        []string
	allowsFaults bool
}

func startLineageCluster(t *testing.T) *lineageCluster {
	c := &lineageCluster{testCluster: newTestCluster(t), names: []string{"source", "gateway", "head", "replica", "builder", "cache"}}
	c.Placement.Nodes = append(c.Placement.Nodes,
		testenv.NewNode("gateway", topology.RoleGateway), testenv.NewNode("replica", topology.RoleReplica), testenv.NewNode("builder", topology.RoleView))
	c.startNodes(c.names...)
	c.waitForVersions(firstVersions, c.names...)
	return c
}

// startNodes restarts a node that requires it, as the command does.
func (c *lineageCluster) startNodes(names ...string) {
	for _, name := range names {
		options := c.newOptions(name)
		var err error
		options.Config, err = config.Parse("test.yaml", []byte(viewConfigText))
		require.NoError(c.T, err)
		if c.allowsFaults {
			options.Faults = c.Faults
		}
		c.startNodeWithRestarts(name, options, isRestartRequired)
	}
}

func (c *lineageCluster) commitValues(key string, count int) {
	time.Sleep(time.Second) // The cache listens.
	session := c.dialSession("cache")
	for i := range count {
		c.commitValue(session, key, fmt.Sprint(i+1))
	}
	time.Sleep(time.Second)
}

// startBranch commits price:a 5 times, stops all nodes, and starts the source on a disk that lacks those commits.
func (c *lineageCluster) startBranch() (newerDisk vfs.FS) {
	c.commitValues("price:a", 1)
	c.stopNodes("source")
	oldDisk := c.copyDataDirectory("source")
	c.startNodes("source")
	c.commitValues("price:a", 5)
	c.waitForVersions(firstVersions, c.names...)
	c.stopNodes(c.names...)
	newerDisk, c.disks["source"] = c.copyDataDirectory("source"), oldDisk
	c.startNodes("source")
	return newerDisk
}

func (c *lineageCluster) acceptConflict(name string) {
	c.T.Helper()
	recoveryPoller.WaitUntil(c.T, "the source waits because of node="+name, func() bool {
		waitingFor, _ := c.fetchStatus("source").Details["waiting_for"].(string)
		return strings.Contains(waitingFor, "a newer data directory: node="+name) && strings.Contains(waitingFor, "another history")
	})
	c.declareLost("source")
	c.commitValues("price:c", 1)
	c.waitForVersions(firstVersions, c.names...)
}

func (c *lineageCluster) requireValues(expected map[string]string) {
	c.T.Helper()
	time.Sleep(10 * time.Second)
	session := c.dialSession("cache")
	for key, value := range expected {
		require.Equal(c.T, value, c.readValue(session, key), key)
	}
}

func TestNodeOfLostHistoryStopsSourceThatHasPassedIt(t *testing.T) {
	for _, late := range []string{"head", "replica", "builder"} {
		t.Run(late, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startLineageCluster(t)
				c.startBranch()
				for _, name := range c.names[1:] {
					if name != late {
						delete(c.disks, name)
						c.startNodes(name)
					}
				}
				c.commitValues("price:b", 20)
				c.startNodes(late)
				c.acceptConflict(late)
				c.requireValues(map[string]string{"price:a": "1", "price:b": "20", "copy:a": `[{"value":1}]`, "copy:b": `[{"value":20}]`})
			})
		})
	}
}

// The head holds a branch that is shorter than the restored history, and no evidence has survived.
func TestNewerDirectoryAfterRebootResetsBranch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startLineageCluster(t)
		newerDisk := c.startBranch()
		delete(c.disks, "head")
		c.startNodes("gateway", "head", "cache")
		c.commitValues("price:b", 1)
		c.stopNodes("source", "gateway", "cache")
		c.disks["source"] = newerDisk
		c.startNodes("source", "gateway", "replica", "builder", "cache")
		c.acceptConflict("")
		c.requireValues(map[string]string{"price:a": "5", "price:b": ""})
	})
}

// The head returns after the source and the gateway have stopped, so no stream shows it the conflict.
func TestCacheDoesNotFillFromLostHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startLineageCluster(t)
		c.startBranch()
		c.startNodes("gateway", "cache")
		c.commitValues("price:a", 2)
		c.commitValues("price:b", 20)
		session := c.dialSession("cache")
		c.stopNodes("source", "gateway")
		c.startNodes("head")
		time.Sleep(time.Second)
		result, err := session.Get(t.Context(), "price:a")
		require.ErrorContains(t, err, "another history", "value=%s", result.Value)
	})
}

func TestStopOnBranchRevokesWatermarks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startLineageCluster(t)
		c.startBranch()
		delete(c.disks, "head")
		delete(c.disks, "builder")
		c.startNodes("gateway", "head", "builder", "cache")
		c.commitValues("price:b", 1)
		c.requireValues(map[string]string{"price:a": "1", "copy:a": `[{"value":1}]`})
		c.startNodes("replica")
		recoveryPoller.WaitUntil(t, "the source stops", func() bool { return c.fetchStatus("source").Details["awaits_acceptance"] == true })
		for _, key := range []string{"price:a", "copy:a", "price:unread"} {
			result, err := c.dialSession("cache").Get(t.Context(), key)
			require.ErrorIs(t, err, freshpath.ErrStale, "key=%s value=%s", key, result.Value)
		}
		c.declareLost("source")
		c.requireValues(map[string]string{"price:a": "1", "copy:a": `[{"value":1}]`})
	})
}

func TestPartitionedHeadRestoresNoRevokedWatermark(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		secondHead := testenv.NewNode("second-head", topology.RoleReplica)
		secondHead.IsHead = true
		c := &lineageCluster{testCluster: newTestCluster(t), names: []string{"source", "head", secondHead.Name, "replica", "cache"}, allowsFaults: true}
		c.Placement.Nodes = append(c.Placement.Nodes, secondHead, testenv.NewNode("replica", topology.RoleReplica))
		c.startNodes(c.names...)
		c.waitForVersions(firstVersions, c.names...)
		c.startBranch()
		for _, name := range []string{"head", secondHead.Name} {
			delete(c.disks, name)
		}
		c.startNodes("head", secondHead.Name, "cache")
		c.commitValues("price:b", 1)
		c.waitForVersions(c.applyChange(settings.Change{ConfigText: new(strings.Replace(viewConfigText, "5s", "5m", 1))}), secondHead.Name, "cache")
		c.requireValues(map[string]string{"price:a": "1"})
		c.PartitionNodes(secondHead.Name)
		// The next process has no subscription of secondHead in which a revocation could wait.
		c.stopNodes("source")
		c.startNodes("source")
		time.Sleep(10 * time.Second)
		c.startNodes("replica")
		recoveryPoller.WaitUntil(t, "the source stops", func() bool { return c.fetchStatus("source").Details["awaits_acceptance"] == true })
		c.stopNodes("replica", "head")
		c.HealFaults()
		session := c.dialSession("cache")
		for range 30 {
			result, err := session.Get(t.Context(), "price:a")
			require.ErrorIs(t, err, freshpath.ErrStale, "value=%s", result.Value)
			time.Sleep(time.Second)
		}
		c.declareLost("source")
		c.requireValues(map[string]string{"price:a": "1"})
	})
}

// startLongBudgetBranch serves an old copy to a cache whose budget outlasts the test. The stopped replica has later commits.
func startLongBudgetBranch(t *testing.T) *lineageCluster {
	c := &lineageCluster{testCluster: newTestCluster(t), names: []string{"source", "head", "replica", "cache"}, allowsFaults: true}
	c.Placement.Nodes = append(c.Placement.Nodes, testenv.NewNode("replica", topology.RoleReplica))
	c.startNodes(c.names...)
	c.waitForVersions(firstVersions, c.names...)
	c.startBranch()
	delete(c.disks, "head")
	c.startNodes("head", "cache")
	c.commitValues("price:b", 1)
	c.extendBudget()
	c.requireValues(map[string]string{"price:a": "1"})
	return c
}

func (c *lineageCluster) extendBudget() {
	c.waitForVersions(c.applyChange(settings.Change{ConfigText: new(strings.Replace(viewConfigText, "5s", "5m", 1))}), "head", "cache")
}

func (c *lineageCluster) waitForSourceStop() {
	recoveryPoller.WaitUntil(c.T, "the source stops", func() bool { return c.fetchStatus("source").Details["awaits_acceptance"] == true })
}

func (c *lineageCluster) requireRefusalUntilDeclaration() {
	c.T.Helper()
	time.Sleep(5 * time.Second)
	result, err := c.dialSession("cache").Get(c.T.Context(), "price:a")
	require.ErrorIs(c.T, err, freshpath.ErrStale, "value=%s", result.Value)
	c.declareLost("source")
	c.requireValues(map[string]string{"price:a": "1"})
}

func TestLaterCommitDuringRecoveryRevokesWatermarks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startLongBudgetBranch(t)
		c.stopNodes("source")
		c.disks["source"] = c.copyDataDirectory("source")
		c.startNodes("replica", "source")
		c.waitForSourceStop()
		c.requireRefusalUntilDeclaration()
	})
}

func TestRestartedCacheTakesNoRevokedWatermark(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startLongBudgetBranch(t)
		c.PartitionNodes("head")
		c.stopNodes("source", "cache")
		c.startNodes("source")
		time.Sleep(10 * time.Second)
		c.startNodes("replica")
		c.waitForSourceStop()
		c.stopNodes("replica")
		c.HealFaults()
		c.startNodes("cache")
		c.requireRefusalUntilDeclaration()
	})
}

func TestUnservedOldCopyRevokesNoLaterWatermark(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startLineageCluster(t)
		c.extendBudget()
		c.commitValues("price:a", 1)
		c.stopNodes("source")
		oldDisk := c.copyDataDirectory("source")
		c.startNodes("source")
		c.commitValues("price:a", 5)
		c.stopNodes("source")
		c.disks["source"] = oldDisk
		c.startNodes("source")
		c.waitForSourceStop()
		c.requireValues(map[string]string{"price:a": "5"})
	})
}
