package forwarding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The source commits a whole window in each round trip, so only the scheduling delay limits it.
func TestWindowShrinksWhileCacheWaitsForProcessors(t *testing.T) {
	const latency = 50 * time.Millisecond
	window, now := newBulkWindow(), time.Now()
	runRounds := func(schedulingDelay time.Duration) int {
		for range 40 {
			for range schedulingSampleCount {
				window.recordSchedulingDelay(schedulingDelay)
			}
			window.recordReply(now, now.Add(latency), 0, window.limit)
			now = now.Add(latency)
		}
		return window.limit
	}
	require.Equal(t, maxBulkWindow, runRounds(maxSchedulingDelay))
	require.Equal(t, minBulkWindow, runRounds(2*maxSchedulingDelay))
	require.Equal(t, maxBulkWindow, runRounds(0))
}

func TestLaggingFeedFloorDoesNotGrowWithFleet(t *testing.T) {
	computeDelay := func(nodeCount int) float64 {
		return computeLagDelay(minBulkRate, nodeCount, time.Minute, time.Second).Seconds()
	}
	require.InEpsilon(t, 1, computeDelay(4), 0.01)
	require.InEpsilon(t, 50, computeDelay(50*smallFleetNodeCount), 0.01)
}
