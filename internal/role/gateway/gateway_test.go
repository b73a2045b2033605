package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

const healthyAge = 100 * time.Millisecond

func TestGatewayFaultsStayOffTheSource(t *testing.T) {
	const idleAge = healthyAge + freshness.WatermarkInterval - freshness.TightWatermarkInterval
	t.Run("tight", func(t *testing.T) { runGatewayFaults(t, freshness.PaceTight, healthyAge) })
	t.Run("idle", func(t *testing.T) { runGatewayFaults(t, freshness.PaceIdle, idleAge) })
}

func runGatewayFaults(t *testing.T, pace freshness.Pace, maxHealthyAge time.Duration) {
	for name, injectFault := range map[string]func(c *cluster, names []string) (heal func()){
		"killed": func(c *cluster, names []string) func() {
			for _, name := range names {
				c.nodes[name].stop()
			}
			return func() {
				for _, name := range names {
					c.startNode(name, 0)
				}
			}
		},
		"silent": func(c *cluster, names []string) func() {
			c.PartitionNodes(names...)
			return c.HealFaults
		},
		"slow link to the source": func(c *cluster, names []string) func() {
			c.DelayLinks([]string{"source"}, names, fault.Delay{Duration: 2 * time.Second})
			return c.HealFaults
		},
		"lagging": func(c *cluster, names []string) func() {
			c.setLag(names, 8*time.Second)
			return func() { c.setLag(names, 0) }
		},
	} {
		for scope, names := range map[string][]string{"one": gatewayNames[:1], "region": gatewayNames[:2]} {
			t.Run(name+"/"+scope, func(t *testing.T) {
				t.Parallel()
				runAtPace(t, pace, func(t *testing.T, c *cluster) {
					heal := injectFault(c, names)
					c.requireFresh(2*time.Second, 1250*time.Millisecond)
					heal()
					c.requireFresh(4*time.Second, time.Second)
					c.requireFresh(8*time.Second, maxHealthyAge)
					for i, cache := range c.caches {
						require.Equal(t, gatewayNames[i%2], cache.follower.GetUpstream().Name)
					}
				})
			})
		}
	}
}

func (c *cluster) setLag(names []string, lag time.Duration) {
	for _, name := range names {
		c.nodes[name].env.InjectedLag.Store(lag)
	}
}

func (c *cluster) countCacheTransfers(duration time.Duration) (count float64) {
	for _, cache := range c.caches {
		cache.transferCount.Store(0)
	}
	time.Sleep(duration)
	for _, cache := range c.caches {
		count += float64(cache.transferCount.Load())
	}
	return count
}

func TestCachesWithoutTightBudgetsNeedLessTraffic(t *testing.T) {
	runAtPace(t, freshness.PaceTight, func(t *testing.T, c *cluster) {
		const duration = 10 * time.Second
		tightCount := c.countCacheTransfers(duration)
		time.Sleep(paceDuration - 15*time.Second)
		require.Less(t, c.countCacheTransfers(duration), tightCount/4)
		c.setLag(gatewayNames, 8*time.Second)
		require.Less(t, c.countCacheTransfers(duration), tightCount/2, "start of a gateway lag")
		c.setLag(gatewayNames, 0)
		time.Sleep(duration)
		c.PartitionNodes(gatewayNames[:2]...)
		c.requireFresh(2*time.Second, 1250*time.Millisecond)
	})
}

func TestFleetWideFaultsAddNoTraffic(t *testing.T) {
	t.Run("tight", func(t *testing.T) { checkFaultTraffic(t, freshness.PaceTight, 0.25) })
	// The keep-alive frames of an outage are two thirds of the calm traffic at this pace.
	t.Run("idle", func(t *testing.T) { checkFaultTraffic(t, freshness.PaceIdle, 1) })
}

func checkFaultTraffic(t *testing.T, pace freshness.Pace, maxOutageRatio float64) {
	runAtPace(t, pace, func(t *testing.T, c *cluster) {
		const duration = 10 * time.Second
		calmCount := c.countCacheTransfers(duration)
		requireRatio := func(name string, maxRatio float64) {
			ratio := c.countCacheTransfers(duration) / calmCount
			t.Logf("%s: %.3f times the calm transfers", name, ratio)
			assert.Less(t, ratio, maxRatio, name)
		}
		c.setLag([]string{"head"}, 8*time.Second)
		requireRatio("replica lag", 1.01)
		c.setLag(gatewayNames, 8*time.Second)
		requireRatio("start of a gateway lag", 1)
		requireRatio("gateway lag", 1.05)
		c.setLag(append(gatewayNames, "head"), 0)
		c.nodes["source"].stop()
		requireRatio("source outage", maxOutageRatio)
	})
}

func TestRestartDuringSourceOutage(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		// The source's last changes reach only the other region.
		c.DelayLinks([]string{"source"}, gatewayNames[:2], fault.Delay{Duration: 10 * time.Second})
		time.Sleep(100 * time.Millisecond)
		c.nodes["source"].stop()
		time.Sleep(2 * time.Second)
		for _, cache := range c.caches {
			require.Equal(t, c.nodes["gateway-2"].tracker.Load().Position, cache.tracker.Load().Position)
		}
		c.HealFaults()
		c.nodes["gateway-0"].stop()
		restarted := c.startNode("gateway-0", 0)
		time.Sleep(18 * time.Second)
		require.InDelta(t, 20.25, restarted.computeAge().Seconds(), 0.25)

		c.startNode("source", 0)
		time.Sleep(time.Second)
		c.requireFresh(5*time.Second, 500*time.Millisecond)
	})
}

func TestRestartContinuesFromReplicas(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		for _, name := range gatewayNames {
			c.nodes[name].stop()
		}
		time.Sleep(10 * time.Second)
		for _, name := range gatewayNames {
			c.startNode(name, 0)
		}
		time.Sleep(time.Second)
		c.requireFresh(5*time.Second, 500*time.Millisecond)
	})
}

func TestRestartNeedsNoQuickHead(t *testing.T) {
	for name, isHeadStopped := range map[string]bool{"slow head": false, "stopped head": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(_ *testing.T, c *cluster) {
				if isHeadStopped {
					c.nodes["head"].stop()
				}
				c.DelayLinks([]string{"head"}, gatewayNames, fault.Delay{Duration: 150 * time.Millisecond})
				for _, name := range gatewayNames {
					c.nodes[name].stop()
				}
				time.Sleep(100 * time.Millisecond)
				for _, name := range gatewayNames {
					c.startNode(name, 0)
				}
				time.Sleep(2 * time.Second)
				c.requireFresh(5*time.Second, 500*time.Millisecond)
			})
		})
	}
}

func TestCacheResetsPastLaggingReplica(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.setLag([]string{"head"}, time.Minute)
		time.Sleep(5 * time.Second)
		synctest.Wait()
		for _, name := range gatewayNames {
			c.nodes[name].Reset(c.nodes[name].tracker.Load().Position)
		}
		c.nodes["cache-0"].stop()
		cache := c.startNode("cache-0", c.nodes["head"].tracker.Load().Position)
		time.Sleep(time.Second)
		for range 100 {
			require.Less(t, cache.computeAge(), healthyAge)
			require.Equal(t, topology.RoleGateway, cache.follower.GetUpstream().Role)
			time.Sleep(100 * time.Millisecond)
		}
		require.EqualValues(t, 1, cache.resetCount.Load())
	})
}
