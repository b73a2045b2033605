package liveness

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

const detectionLimit = 3 * time.Second

type testCache struct {
	*Detector
	host                *simnet.Host
	isStale, isIsolated atomic.Bool
}

func (c *testCache) GetBaseAge() time.Duration {
	if c.isStale.Load() {
		return freshness.UnknownAge
	}
	return 0
}

func (c *testCache) IsIsolated() bool { return c.isIsolated.Load() }

func startRegion(t *testing.T, shardCount, groupSize int) (caches []*testCache) {
	network, placement := simnet.New(), &topology.Map{}
	for i := range shardCount * groupSize {
		node := testenv.NewNode(fmt.Sprint(i), topology.RoleCache)
		node.Slots = keyspace.AllSlots.GetPart(i/groupSize, shardCount)
		placement.Nodes = append(placement.Nodes, node)
	}
	configuration := config.Default()
	for _, node := range placement.Nodes {
		c := &testCache{host: network.NewHost(node.Name)}
		env := testenv.New(t, c.host, placement, node.Name, configuration)
		env.Logger = slog.New(slog.DiscardHandler)
		c.Detector = New(env, c)
		testenv.Serve(t, env, func(ctx context.Context) error {
			c.Run(ctx)
			return nil
		})
		caches = append(caches, c)
	}
	time.Sleep(detectionLimit)
	return caches
}

// requireOmitted also requires that every slot has one owner.
func (c *testCache) requireOmitted(t *testing.T, expected ...int) {
	t.Helper()
	isListed, previous := map[string]bool{}, keyspace.SlotRange{}
	for _, assignment := range c.Assignments.Load() {
		require.Equal(t, previous.End, assignment.Slots.Start)
		previous = assignment.Slots
		for _, node := range assignment.Caches {
			isListed[node.Name] = true
		}
	}
	require.Equal(t, keyspace.AllSlots.End, previous.End)
	var actual []int
	for i, node := range c.env.Topology.Load().Nodes {
		if !isListed[node.Name] {
			actual = append(actual, i)
		}
	}
	require.Equal(t, expected, actual, "on cache=%s", c.env.Self.Name)
}

// The source is down, and a whole shard is among the dead caches.
func TestLargeRegionOmitsExactlyTheDeadCaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var survivors []*testCache
		var dead []int
		for i, c := range startRegion(t, 20, 10) {
			c.requireOmitted(t)
			c.isStale.Store(true)
			if i < 10 || i%4 == 0 {
				c.host.PowerOff()
				dead = append(dead, i)
			} else {
				survivors = append(survivors, c)
			}
		}
		time.Sleep(detectionLimit)
		for range 4 {
			for _, c := range survivors {
				c.requireOmitted(t, dead...)
			}
			time.Sleep(updateInterval)
		}
	})
}

// A busy go-redis fetches the slots 400 ms after a kill, and then not for 60 s.
func TestKilledCacheIsOmittedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caches := startRegion(t, 5, 10)
		caches[0].host.Kill()
		for range 40 {
			time.Sleep(100 * time.Millisecond)
			for _, c := range caches[1:] {
				c.requireOmitted(t, 0)
			}
		}
	})
}

func TestStoppingCacheIsOmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caches := startRegion(t, 5, 10)
		caches[0].env.IsStopping.Store(true)
		for range 20 {
			time.Sleep(2 * updateInterval)
			for _, c := range caches {
				c.requireOmitted(t, 0)
			}
		}
	})
}

func TestLiveCacheOverridesReportOfItsExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caches := startRegion(t, 5, 10)
		caches[1].recordDial("0", true, true)
		time.Sleep(time.Millisecond)
		caches[1].requireOmitted(t, 0)
		time.Sleep(idleTimeout / 2)
		for _, c := range caches {
			c.requireOmitted(t)
		}
	})
}

func TestStaleCacheIsOmittedOnlyBesideFreshOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caches := startRegion(t, 2, 3)
		setStale := func(duration time.Duration, indexes ...int) {
			for i, c := range caches {
				c.isStale.Store(slices.Contains(indexes, i))
			}
			time.Sleep(duration)
		}
		setStale(detectionLimit, 1, 3, 4, 5)
		for _, c := range caches {
			c.requireOmitted(t, 1)
		}
		setStale(detectionLimit, 0, 1, 2, 3, 4, 5)
		caches[0].requireOmitted(t)
		setStale(time.Second, 1, 2, 3, 4, 5)
		caches[0].requireOmitted(t)
	})
}

func TestIsolatedCacheKeepsAdvertisingOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caches := startRegion(t, 1, 3)
		caches[0].isStale.Store(true)
		caches[1].host.PowerOff()
		caches[2].host.Kill()
		time.Sleep(detectionLimit)
		caches[0].requireOmitted(t, 2)
		caches[0].isStale.Store(false)
		time.Sleep(time.Second)
		caches[0].requireOmitted(t, 1, 2)
	})
}

func FuzzReports(f *testing.F) {
	placement := &topology.Map{Nodes: []topology.Node{testenv.NewNode("cache", topology.RoleCache)}}
	cache := &testCache{}
	cache.isStale.Store(true)
	d := New(testenv.New(f, simnet.New(), placement, "cache", config.Default()), cache)
	d.adoptTopology(placement)
	d.updateConditions()
	f.Add(d.appendReports(nil, d.env.Clock.Now(), 1))
	f.Fuzz(func(t *testing.T, payload []byte) {
		_, _ = d.mergeReports(payload, d.env.Clock.Now())
		for _, state := range d.states {
			require.LessOrEqual(t, state.issuedAt, freshness.NewMoment(d.env.Clock.Now()))
		}
	})
}

func TestCutOffCache(t *testing.T) {
	for name, test := range map[string]struct {
		cacheCount, staleCount, silentCount, killedCount int
		isIsolated, expected                             bool
	}{
		"source outage":                     {cacheCount: 3, staleCount: 3},
		"source outage, one silent of two":  {cacheCount: 2, staleCount: 2, silentCount: 1},
		"source outage, others have exited": {cacheCount: 3, staleCount: 3, killedCount: 2, isIsolated: true},
		"only cache of the cluster":         {cacheCount: 1, staleCount: 1, isIsolated: true},
		"fresh among silent caches":         {cacheCount: 3, silentCount: 2},
		"stale beside a fresh cache":        {cacheCount: 2, staleCount: 1, expected: true},
		"stale in a minority":               {cacheCount: 3, staleCount: 1, silentCount: 2, expected: true},
		"isolated, one of two":              {cacheCount: 2, staleCount: 1, silentCount: 1, isIsolated: true, expected: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				caches := startRegion(t, 1, test.cacheCount)
				caches[0].isIsolated.Store(test.isIsolated)
				for _, c := range caches[:test.staleCount] {
					c.isStale.Store(true)
				}
				for _, c := range caches[1:][:test.silentCount] {
					c.host.PowerOff()
				}
				for _, c := range caches[1:][:test.killedCount] {
					c.host.Kill()
				}
				time.Sleep(detectionLimit)
				require.Equal(t, test.expected, caches[0].env.IsCutOff.Load())
				caches[0].isStale.Store(false)
				time.Sleep(pollInterval)
				require.False(t, caches[0].env.IsCutOff.Load())
			})
		})
	}
}
