package node

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/consensus"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

var recoveryPoller = testenv.Poller{Timeout: 30 * time.Second, Interval: 20 * time.Millisecond}

// copyDataDirectory returns a disk with the data directory of a stopped node, and without its volatile directory.
func (c *testCluster) copyDataDirectory(name string) vfs.FS {
	disk := vfs.NewMem()
	_, err := vfs.Clone(c.disks[name], disk, "/data", "/data")
	require.NoError(c.T, err)
	return disk
}

func (c *testCluster) declareLost(name string) {
	require.Equal(c.T, http.StatusOK, c.callRoute(c.T.Context(), http.MethodPut, name, lostMembersRoute+name))
}

func (c *testCluster) commitValue(session *freshpath.Session, key, value string) {
	c.T.Helper()
	recoveryPoller.WaitUntil(c.T, "a commit of "+key, func() bool {
		_, err := session.Commit(c.T.Context(), freshpath.Set(key, []byte(value)))
		return err == nil
	})
}

func (c *testCluster) readValue(session *freshpath.Session, key string) (value string) {
	c.T.Helper()
	recoveryPoller.WaitUntil(c.T, "a read of "+key, func() bool {
		result, err := session.Get(c.T.Context(), key)
		value = string(result.Value)
		return err == nil
	})
	return value
}

// The sole member reboots on an old disk, which only the other nodes can reveal.
func TestDeclaredLossResetsEverySubscriber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		session := c.dialSession("cache")
		c.commitValue(session, "price:a", "kept")
		c.stopNodes("source")
		oldDisk := c.copyDataDirectory("source")
		c.startNodes("source")
		for range 5 {
			c.commitValue(session, "price:b", "lost")
		}
		require.Equal(t, "kept", c.readValue(session, "price:a"))
		require.Equal(t, "lost", c.readValue(session, "price:b"))
		lostIndex := c.fetchStatus("source").AppliedIndex
		c.stopNodes("source")
		c.disks["source"] = oldDisk
		c.startNodes("source")
		time.Sleep(10 * time.Second)
		require.Contains(t, c.fetchStatus("source").Details["waiting_for"], "a newer data directory: node=")

		c.declareLost("source")
		c.commitValue(session, "price:a", "new")
		require.Greater(t, c.fetchStatus("source").AppliedIndex, lostIndex+1e9)
		require.Equal(t, "new", c.readValue(session, "price:a"))
		require.Empty(t, c.readValue(session, "price:b"))

		// The change log stays truncated for a node that returns after a restart of the member.
		c.stopNodes("source", "head", "cache")
		c.startNodes("source", "head", "cache")
		c.waitForVersions(firstVersions, "source", "head", "cache")
		require.Empty(t, c.readValue(c.dialSession("cache"), "price:b"))
	})
}

// The other members are down, so only the head knows that the source has grown.
func TestEmptyFirstMemberStartsNoSecondCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.applyChange(settings.Change{Join: new(testenv.NewNode("second", topology.RoleSource))})
		time.Sleep(time.Second)
		c.stopNodes("source")
		delete(c.disks, "source")
		c.startNodes("source")
		time.Sleep(20 * time.Second)
		require.Contains(t, c.fetchStatus("source").Details["waiting_for"], "reports from members=second")
	})
}

func TestForcedRemovalKeepsHealthyVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.Placement.Nodes = append(c.Placement.Nodes, testenv.NewNode("second", topology.RoleSource), testenv.NewNode("third", topology.RoleSource))
		c.startNodes("source", "second", "third", "head", "cache")
		c.waitForVersions(firstVersions, "source", "second", "third")
		c.stopNodes("third")
		time.Sleep(3 * time.Second)
		_, err := c.submitChange(settings.Change{Remove: []string{"second"}, IsForced: true})
		require.ErrorContains(t, err, "while [third] have not caught up")
		c.applyChange(settings.Change{Remove: []string{"third"}})
	})
}

func TestTopologyFileOfAnotherClusterIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.stopNodes("cache")
		c.Placement = c.Placement.Clone()
		c.Placement.Nodes[0] = testenv.NewNode("other", topology.RoleSource)
		c.startNodes("other")
		c.waitForVersions(firstVersions, "other")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, Run(ctx, c.newOptions("cache")), wire.ErrClusterMismatch)
	})
}

// The node's command says nothing of the replacement, as at any start but the first.
func TestRestartedReplacementRemovesOldMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		document, err := c.submitChange(settings.Change{Join: new(testenv.NewNode("second", topology.RoleSource)), Replaced: "source"})
		require.NoError(t, err)
		c.Placement = document.Topology
		c.startNodes("second")
		recoveryPoller.WaitUntil(t, "the removal", func() bool {
			return assert.ObjectsAreEqual([]any{"second"}, c.fetchStatus("second").Details["voters"])
		})
	})
}

func TestTopologyFileRevealsDiskFromBeforeGrowth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.stopNodes("source", "head", "cache")
		c.disks["source"] = c.copyDataDirectory("source")
		c.Placement = c.Placement.Clone()
		c.Placement.AddNode(testenv.NewNode("second", topology.RoleSource))
		c.startNodes("source")
		time.Sleep(20 * time.Second)
		require.Contains(t, c.fetchStatus("source").Details["waiting_for"], "reports from members=second")
	})
}

// The other member is stopped while the first one starts on an empty disk.
func TestSecondClusterStopsOnceTheFirstOneDialsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		firstPlacement := c.Placement
		document, err := c.submitChange(settings.Change{Join: new(testenv.NewNode("second", topology.RoleSource))})
		require.NoError(t, err)
		c.Placement = document.Topology
		c.startNodes("second")
		recoveryPoller.WaitUntil(t, "the catch-up", func() bool { return c.fetchStatus("second").IsReady })
		c.stopNodes("source", "second", "head", "cache")
		delete(c.disks, "source")
		c.Placement = firstPlacement
		c.startNodeWithRestarts("source", c.newOptions("source"), isRestartRequired)
		c.waitForVersions(firstVersions, "source")

		c.Placement = document.Topology
		c.startNodes("second")
		time.Sleep(time.Second)
		c.stopNodes("second")
		time.Sleep(20 * time.Second)
		require.Contains(t, c.fetchStatus("source").Details["waiting_for"], "an empty data directory")

		c.declareLost("source")
		recoveryPoller.WaitUntil(t, "the end of the wait", func() bool { return c.fetchStatus("source").IsReady })
		c.stopNodes("source")
		c.Placement = firstPlacement
		c.startNodes("source")
		recoveryPoller.WaitUntil(t, "a restart without the wait", func() bool { return c.fetchStatus("source").IsReady })
	})
}

func isRestartRequired(err error) bool { return errors.Is(err, consensus.ErrRestartRequired) }

// The first member has written the first entry, and the others have not polled it since.
func TestWipeJustAfterBootstrapLeavesOneClusterID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.Placement.Nodes = append(c.Placement.Nodes, testenv.NewNode("third", topology.RoleSource), testenv.NewNode("witness", topology.RoleSource))
		c.startNodes("source")
		time.Sleep(50 * time.Millisecond)
		c.startNodes("third", "witness")
		testenv.Poller{Timeout: time.Minute, Interval: time.Millisecond}.WaitUntil(t, "the bootstrap", func() bool { return c.fetchStatus("source").ClusterID != "" })
		require.Empty(t, c.fetchStatus("third").ClusterID+c.fetchStatus("witness").ClusterID)
		c.stopNodes("third", "witness")
		c.startNodes("head", "cache")
		time.Sleep(5 * time.Second)
		c.stopNodes("source")
		delete(c.disks, "source")
		c.startNodes("source", "third", "witness")
		c.waitForVersions(firstVersions, "source", "head", "cache")
	})
}

// Only the cache knows of the growth. It has restarted, and so shows no commit index.
func TestLateCacheStopsFirstMemberFromBeforeGrowth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.stopNodes("head")
		document, err := c.submitChange(settings.Change{Join: new(testenv.NewNode("second", topology.RoleSource))})
		require.NoError(t, err)
		c.waitForVersions(document.GetVersions(), "source")
		time.Sleep(5 * time.Second)
		c.stopNodes("source", "cache")
		delete(c.disks, "source")
		c.startNodeWithRestarts("source", c.newOptions("source"), isRestartRequired)
		c.waitForVersions(firstVersions, "source")
		c.Placement = document.Topology
		c.startNodes("cache")
		time.Sleep(20 * time.Second)
		require.Contains(t, c.fetchStatus("source").Details["waiting_for"], "an empty data directory")
	})
}
