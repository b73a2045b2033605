package node

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// stallingDisk can delay the record that precedes the use of new settings. The node's streams and reads go on.
type stallingDisk struct {
	vfs.FS
	isStalled atomic.Bool
}

func (d *stallingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	for d.isStalled.Load() && strings.Contains(name, "settings-versions") {
		time.Sleep(10 * time.Millisecond)
	}
	return d.FS.Create(name, category)
}

// shardKeys has a key of each cache of startShardedCluster.
var shardKeys = []string{"price:{b}", "price:{a}"}

// startShardedCluster returns a cluster whose caches "cache" and "peer" hold half of the slots each.
func startShardedCluster(t *testing.T) (_ *testCluster, cacheDisk *stallingDisk) {
	first, second := testenv.NewNode("cache", topology.RoleCache), testenv.NewNode("peer", topology.RoleCache)
	first.Slots, second.Slots = keyspace.AllSlots.GetPart(0, 2), keyspace.AllSlots.GetPart(1, 2)
	require.True(t, first.Slots.Contains(keyspace.ComputeSlot([]byte(shardKeys[0]))))
	require.True(t, second.Slots.Contains(keyspace.ComputeSlot([]byte(shardKeys[1]))))
	cacheDisk = &stallingDisk{FS: vfs.NewMem()}
	c := &testCluster{
		Cluster: testenv.NewCluster(t, testenv.NewNode("source", topology.RoleSource), testenv.NewHead("head"), first,
			second),
		disks: map[string]vfs.FS{"cache": cacheDisk}, stops: map[string]func(){},
	}
	c.startNodesWithFaults("source", "head", "cache", "peer")
	c.waitForVersions(firstVersions, "source", "head", "cache", "peer")
	t.Cleanup(func() { cacheDisk.isStalled.Store(false) })
	return c, cacheDisk
}

func newPathChange(limits string) settings.Change {
	text := strings.Replace(testConfigText, "budget: 5s, policy: refuse", limits, 1)
	return settings.Change{ConfigText: &text, IsReapplied: true}
}

// readAbsentKey reports whether the cache answers key, with or without a label.
func (c *testCluster) readAbsentKey(cacheName, key string) (isAnswered bool, body string) {
	statusCode, body := c.fetchPage(cacheName, "/v1/keys/"+url.PathEscape(key))
	return statusCode == http.StatusNotFound, body
}

// One cache gets every watermark and none of a series of changes. It could take an age from its stream, a fill, a
// forward or an escalation.
func TestCacheWithOldSettingsIsFencedOnEveryReadPath(t *testing.T) {
	limits := []string{
		"budget: 1s, policy: escalate", "budget: 6s, policy: escalate", "budget: 3s, policy: refuse",
		"budget: 1s, policy: degrade, max_stale: 8s",
	}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				c, cacheDisk := startShardedCluster(t)
				c.waitForVersions(c.applyChange(newPathChange(limits[int(seed)%len(limits)])), "cache", "peer")
				time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)
				cacheDisk.isStalled.Store(true)
				var fencedAt time.Time
				var versions settings.Versions
				for range 1 + random.IntN(3) {
					change := newPathChange(limits[random.IntN(len(limits))])
					document, err := c.submitChange(change)
					require.NoError(t, err)
					delay, isFenced := document.ComputeFenceDelay(&change)
					require.True(t, isFenced)
					fencedAt, versions = time.Now().Add(delay), document.GetVersions()
					time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
				}
				for i := 0; time.Since(fencedAt) < 2*time.Second; i++ {
					// A key with a new suffix is not resident.
					key, isFenced := shardKeys[i%2]+strconv.Itoa(i*random.IntN(2)), time.Now().After(fencedAt)
					isAnswered, body := c.readAbsentKey("cache", key)
					require.False(t, isAnswered && isFenced, "key=%s: %s", key, body)
					isAnswered, body = c.readAbsentKey("peer", shardKeys[1])
					require.True(t, isAnswered, body)
					time.Sleep(100 * time.Millisecond)
				}
				cacheDisk.isStalled.Store(false)
				c.waitForVersions(versions, "cache")
				time.Sleep(200 * time.Millisecond)
				for _, key := range shardKeys {
					isAnswered, body := c.readAbsentKey("cache", key)
					require.True(t, isAnswered, body)
				}
			})
		})
	}
}

// The change reaches one cache ten budgets later than the other.
func TestChangeOfSettingsRefusesNoReadOfAHealthyCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, cacheDisk := startShardedCluster(t)
		change := newPathChange("budget: 150ms, policy: refuse")
		c.waitForVersions(c.applyChange(change), "cache", "peer")
		time.Sleep(time.Second)
		cacheDisk.isStalled.Store(true)
		c.applyChange(change)
		time.AfterFunc(1500*time.Millisecond, func() { cacheDisk.isStalled.Store(false) })
		for i := range 400 {
			isAnswered, body := c.readAbsentKey([]string{"cache", "peer"}[i%2], shardKeys[i/2%2])
			require.True(t, isAnswered, body)
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func TestFencedCacheTakesNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, cacheDisk := newTestCluster(t), &stallingDisk{FS: vfs.NewMem()}
		c.disks["cache"] = cacheDisk
		c.startNodes("source", "head", "cache")
		c.waitForVersions(firstVersions, "source", "head", "cache")
		session := c.dialSession("cache")
		cacheDisk.isStalled.Store(true)
		c.applyChange(newBudgetChange("1h"))
		time.Sleep(freshness.SettingsGrace + 5*time.Second)
		_, err := session.Commit(t.Context(), freshpath.Set("price:a", []byte("0")))
		cacheDisk.isStalled.Store(false)
		require.ErrorContains(t, err, "has not confirmed its settings")
		c.writePrice(session)
	})
}

func TestFenceDelayCoversEveryEarlierConfiguration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		for _, step := range []struct {
			budget        string
			expectedLimit time.Duration
		}{{"25s", 5 * time.Second}, {"3s", 25 * time.Second}, {"2s", 15 * time.Second}, {"1s", 5 * time.Second},
			{"4s", time.Second}} {
			change := newBudgetChange(step.budget)
			document, err := c.submitChange(change)
			require.NoError(t, err)
			delay, _ := document.ComputeFenceDelay(&change)
			require.GreaterOrEqual(t, delay, freshness.SettingsGrace+step.expectedLimit)
			require.Less(t, delay, freshness.SettingsGrace+step.expectedLimit+500*time.Millisecond)
			time.Sleep(10 * time.Second)
		}
	})
}
