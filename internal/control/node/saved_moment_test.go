package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/clock"
)

// The head's clock loses half of a 20 s outage, which only the cache's age from before its restart reveals.
func TestRestartedCacheDetectsAFreezeOfItsUpstream(t *testing.T) {
	for _, driftPPM := range []float64{0, -500_000} {
		synctest.Test(t, func(t *testing.T) {
			c, hostClock := newTestCluster(t), clock.NewRuntime()
			startCache := func() {
				options := c.newOptions("cache")
				options.Clock = hostClock
				c.startNode("cache", options)
			}
			c.startNodesWithFaults("source", "head")
			startCache()
			time.Sleep(10 * time.Second)
			c.stopNodes("source", "cache")
			stoppedAt := time.Now()
			c.SkewClocks([]string{"head"}, fault.ClockSkew{DriftPPM: driftPPM})
			time.Sleep(20 * time.Second)
			c.HealFaults()
			for range 2 {
				startCache()
				time.Sleep(5 * time.Second)
				age := c.fetchStatus("cache").AgeMilliseconds
				require.NotNil(t, age)
				require.GreaterOrEqual(t, *age, time.Since(stoppedAt).Milliseconds())
				require.Less(t, *age, time.Since(stoppedAt).Milliseconds()+700)
				c.stopNodes("cache")
			}
		})
	}
}

// Without its saved watermark, the cache cannot tell whether the head's clock has stood still.
func TestCacheThatRestartsDuringAnOutageIsFreshOnlyWithItsSavedWatermark(t *testing.T) {
	for _, keepsWatermark := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c, hostClock := newTestCluster(t), clock.NewRuntime()
			startCache := func() {
				options := c.newOptions("cache")
				options.Clock = hostClock
				c.startNode("cache", options)
			}
			c.startNodes("source", "head")
			startCache()
			c.waitForVersions(firstVersions, "source", "head", "cache")
			c.waitForVersions(c.applyChange(settings.Change{ConfigText: new(`paths:
  prices: {tables: [price], budget: 1m, policy: refuse}
  stock_levels: {tables: [stock], budget: 1m, policy: degrade, max_stale: 1h}
cache: {max_memory: 1MiB}`)}), "head", "cache")
			time.Sleep(time.Second)
			c.stopNodes("source", "cache")
			if !keepsWatermark {
				require.NoError(t, c.disks["cache"].Remove("/volatile/"+momentFileName))
			}
			startCache()
			time.Sleep(5 * time.Second)
			results, err := c.dialSession("cache").GetMany(t.Context(), []string{"price:a", "stock:a"})
			require.NoError(t, err)
			for _, result := range results {
				if !keepsWatermark {
					require.ErrorContains(t, result.Err, "age=unverified")
					continue
				}
				require.NoError(t, result.Err)
				require.InDelta(t, 5250*time.Millisecond, result.Age, float64(250*time.Millisecond))
				require.False(t, result.Degraded)
				require.Positive(t, result.TTL)
			}
			for _, err := range c.dialSession("cache").Watch(t.Context(), []freshpath.Target{freshpath.Key("stock:a")}) {
				require.Equal(t, keepsWatermark, err == nil, "err=%v", err)
				break
			}
		})
	}
}

// The head is below the index of the cache's newest watermark. With a drift, its clock also loses half of the outage.
func TestRestartedCacheHasAVerifiedAgeBehindALaggingUpstream(t *testing.T) {
	for _, driftPPM := range []float64{0, -500_000} {
		synctest.Test(t, func(t *testing.T) {
			c, hostClock := newTestCluster(t), clock.NewRuntime()
			startCache := func() {
				options := c.newOptions("cache")
				options.Clock = hostClock
				c.startNode("cache", options)
			}
			c.startNodesWithFaults("source", "head")
			startCache()
			c.waitForVersions(firstVersions, "source", "head", "cache")
			c.waitForVersions(c.applyChange(settings.Change{ConfigText: new(`paths:
  prices: {tables: [price], budget: 1s, policy: refuse}
  stock_levels: {tables: [stock], budget: 10m, policy: degrade, max_stale: 1h}
cache: {max_memory: 1MiB}`)}), "head", "cache")
			time.Sleep(5 * time.Second)
			c.Faults.Store(c.Faults.Load().WithLag([]string{"head"}, 5*time.Minute))
			laggingSince, session := time.Now(), c.dialSession("cache")
			for range 15 {
				c.writePrice(session)
				time.Sleep(time.Second)
			}
			c.stopNodes("source", "cache")
			c.SkewClocks([]string{"head"}, fault.ClockSkew{DriftPPM: driftPPM})
			time.Sleep(20 * time.Second)
			c.SkewClocks([]string{"head"}, fault.ClockSkew{})
			for range 2 {
				startCache()
				time.Sleep(5 * time.Second)
				results, err := c.dialSession("cache").GetMany(t.Context(), []string{"stock:a"})
				require.NoError(t, err)
				require.NoError(t, results[0].Err)
				require.False(t, results[0].Degraded)
				require.GreaterOrEqual(t, results[0].Age, time.Since(laggingSince))
				require.Less(t, results[0].Age, time.Since(laggingSince)+20*time.Second)
				c.stopNodes("cache")
			}
		})
	}
}
