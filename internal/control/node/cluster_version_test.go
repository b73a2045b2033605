package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/version"
)

var (
	olderVersion, newerVersion = version.Supported.Max, version.Supported.Max + 1
	finalization               = settings.Change{FinalizesVersion: true, CommandVersion: newerVersion}
)

func (c *testCluster) newReleaseOptions(newest version.Cluster, name string) Options {
	options := c.newOptions(name)
	options.ClusterVersions = version.Range[version.Cluster]{Min: olderVersion, Max: newest}
	return options
}

// startRelease starts or restarts each of names with a binary that supports newest.
func (c *testCluster) startRelease(newest version.Cluster, names ...string) {
	for _, name := range names {
		if c.stops[name] != nil {
			c.stopNodes(name)
		}
		c.startNode(name, c.newReleaseOptions(newest, name))
	}
}

func (c *testCluster) waitForClusterVersion(expected version.Cluster) {
	c.T.Helper()
	for _, name := range []string{"source", "head", "cache"} {
		require.Eventually(c.T, func() bool {
			status := c.fetchStatus(name)
			return status.IsReady && status.ClusterVersion == expected && max(status.Cluster, version.Initial) == expected
		}, 20*time.Second, 20*time.Millisecond, name)
	}
}

func TestNewClusterTakesTheNewestCommonVersion(t *testing.T) {
	for _, cacheVersion := range []version.Cluster{olderVersion, newerVersion} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			c.startRelease(cacheVersion, "cache")
			c.startRelease(newerVersion, "head", "source")
			c.waitForClusterVersion(cacheVersion)
			c.writePrice(c.dialSession("cache"))
		})
	}
}

func TestFinalizationNeedsEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.startRelease(newerVersion, "head", "cache")
		c.waitForClusterVersion(olderVersion)
		_, err := c.submitChange(finalization)
		require.ErrorIs(t, err, settings.ErrRefused)
		require.ErrorContains(t, err, "source: its binary supports only")
		require.NotContains(t, err.Error(), "head")

		c.startRelease(newerVersion, "source")
		c.waitForClusterVersion(olderVersion)
		c.stopNodes("cache")
		_, err = c.submitChange(finalization)
		require.ErrorContains(t, err, "cache: its version is unknown")

		c.startRelease(newerVersion, "cache")
		c.waitForClusterVersion(olderVersion)
		_, err = c.submitChange(settings.Change{FinalizesVersion: true, CommandVersion: olderVersion})
		require.ErrorContains(t, err, "run it from their binary")
		require.Equal(t, olderVersion, c.fetchStatus("source").ClusterVersion)
		require.Equal(t, newerVersion, c.applyChange(finalization).Cluster)
		c.waitForClusterVersion(newerVersion)
		_, err = c.submitChange(newBudgetChange("1s"))
		require.ErrorIs(t, err, version.ErrUnsupported, "the command's binary is the older one")
	})
}

func TestUnsupportedBinaryDoesNotStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.startRelease(newerVersion, "cache", "head", "source")
		c.waitForClusterVersion(newerVersion)
		c.stopNodes("head")
		options, expectedFiles := c.newReleaseOptions(olderVersion, "head"), c.disks["head"].(*vfs.MemFS).String()
		require.Regexp(t, "data directory /data: .* the binary is too old", Run(t.Context(), options))
		options.ClusterVersions = version.Range[version.Cluster]{Min: newerVersion + 1, Max: newerVersion + 1}
		require.ErrorContains(t, Run(t.Context(), options), "first upgrade to a release in between")
		require.Equal(t, expectedFiles, c.disks["head"].(*vfs.MemFS).String())

		delete(c.disks, "head")
		require.Regexp(t, "the cluster of node=.* too old", Run(t.Context(), c.newReleaseOptions(olderVersion, "head")))
		c.startRelease(newerVersion, "head")
		c.waitForClusterVersion(newerVersion)
	})
}

func TestClusterVersionReturnsToASourceThatHasLostIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.stopNodes("source")
		oldDisk := c.copyDisk("source")
		c.startRelease(newerVersion, "source", "head", "cache")
		c.waitForClusterVersion(olderVersion)
		c.applyChange(finalization)
		c.waitForClusterVersion(newerVersion)

		// Only the node.json of the cache keeps the version.
		c.stopNodes("source", "head", "cache")
		require.NoError(t, c.disks["cache"].Remove(settingsPath))
		c.disks["source"], c.disks["head"] = oldDisk, nil
		c.startRelease(newerVersion, "source", "head", "cache")
		c.waitForClusterVersion(newerVersion)
		c.writePrice(c.dialSession("cache"))
	})
}
