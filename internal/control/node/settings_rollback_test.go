package node

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

const settingsPath = "/data/settings.json.gz"

// copyDisk includes the volatile directory.
func (c *testCluster) copyDisk(name string) vfs.FS {
	copied := vfs.NewMem()
	_, err := vfs.Clone(c.disks[name], copied, "/", "/")
	require.NoError(c.T, err)
	return copied
}

func (c *testCluster) startNodesWithFaults(names ...string) {
	for _, name := range names {
		options := c.newOptions(name)
		options.Faults = c.Faults
		c.startNode(name, options)
	}
}

func TestCacheNeverReturnsToSettingsBeforeThoseItConfirmed(t *testing.T) {
	for _, hasOldDisk := range []bool{false, true} {
		for _, isRebooted := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t)
				c.startNodesWithFaults("source", "head", "cache")
				c.waitForVersions(firstVersions, "source", "head", "cache")
				c.writePrice(c.dialSession("cache"))
				c.waitForVersions(c.applyChange(newBudgetChange("1h")), "head", "cache")
				oldDisk := c.copyDisk("cache")
				c.PartitionNodes("head")
				versions := c.applyChange(newBudgetChange("30m"))
				c.waitForVersions(versions, "cache")

				c.stopNodes("cache")
				require.NoError(t, c.disks["cache"].Remove(settingsPath))
				if hasOldDisk {
					require.NoError(t, vfs.CopyAcrossFS(oldDisk, settingsPath, c.disks["cache"], settingsPath))
				}
				if isRebooted {
					require.NoError(t, c.disks["cache"].RemoveAll("/volatile"))
				}
				c.stopNodes("source")
				c.HealFaults()
				c.startNodesWithFaults("cache")
				time.Sleep(10 * time.Second)
				session := c.dialSession("cache")
				// The end of the partition can deliver a reply with the latest settings to the head.
				if result, err := session.Get(t.Context(), "price:a"); err == nil {
					require.InDelta(t, 30*time.Minute, result.Age+result.TTL, float64(2*time.Millisecond), "hasOldDisk=%t isRebooted=%t", hasOldDisk, isRebooted)
				} else {
					require.ErrorIs(t, err, freshpath.ErrStale)
				}

				c.startNodesWithFaults("source")
				c.waitForVersions(versions, "source", "cache")
				// The cache was ready with an unverified age, which gives no fresh answer.
				require.Eventually(t, func() bool { return c.fetchStatus("cache").IsCurrent() }, time.Second,
					20*time.Millisecond)
				c.requireBudget(session, 30*time.Minute)
			})
		}
	}
}

func TestNodeThatCannotSaveUsesAndPassesOnSettings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.disks["head"] = &failingDisk{FS: vfs.NewMem()}
		c.startNodes("source", "head", "cache")
		c.waitForVersions(firstVersions, "source", "head", "cache")
		c.disks["head"].(*failingDisk).failsSettings.Store(true)
		versions := c.applyChange(newBudgetChange("1s"))
		c.waitForVersions(versions, "cache")
		status := c.fetchStatus("head")
		require.Equal(t, firstVersions, status.Versions)
		require.NotEmpty(t, status.SettingsError)
		_, served := c.fetchPage("head", "/v1/settings")
		require.Contains(t, served, "budget: 1s")

		c.disks["head"].(*failingDisk).failsSettings.Store(false)
		c.waitForVersions(versions, "head")
		require.Empty(t, c.fetchStatus("head").SettingsError)
	})
}

// failingDisk can refuse to write the settings, and nothing else.
type failingDisk struct {
	vfs.FS
	failsSettings atomic.Bool
}

func (d *failingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.failsSettings.Load() && name == settingsPath+atomicfile.TemporarySuffix {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, category)
}

// A source whose index has not jumped issues the lost version again, which only the content tells apart.
func TestSettingsConvergeAfterTheSourceLosesAChange(t *testing.T) {
	for expected, isReplaced := range map[time.Duration]bool{time.Hour: false, time.Minute: true} {
		synctest.Test(t, func(t *testing.T) {
			c := startTestCluster(t)
			c.stopNodes("source")
			oldDisk := c.copyDisk("source")
			c.startNodes("source")
			versions := c.applyChange(newBudgetChange("1h"))
			c.waitForVersions(versions, "head", "cache")
			c.stopNodes("source", "head", "cache")
			c.disks["source"] = oldDisk
			delete(c.disks, "head")
			c.startNodes("source")
			if isReplaced {
				require.Equal(t, versions, c.applyChange(newBudgetChange("1m")))
			}
			c.startNodes("head", "cache")
			c.waitForVersions(versions, "source", "head", "cache")
			time.Sleep(2 * time.Second)
			c.requireBudget(c.dialSession("cache"), expected)
			document, err := c.submitChange(settings.Change{IsForced: true})
			require.NoError(t, err)
			require.Equal(t, versions, document.GetVersions())
		})
	}
}
