package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/fault"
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
