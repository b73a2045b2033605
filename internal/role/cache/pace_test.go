package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

func TestFirstReadWithTightBudgetWaitsForItsPace(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		c.source.hasTokens.Store(false)
		tracker, nodeClock := c.caches[0].layout.Load().getBaseDataset().rows.Tracker, c.caches[0].env.Clock
		time.Sleep(5 * time.Second)
		require.Equal(t, freshness.PaceIdle, tracker.GetPace(nodeClock.Now()))
		c.requireFresh(0, "price:a", 0)
		require.Equal(t, freshness.PaceRead, tracker.GetPace(nodeClock.Now()))
		const budget = 70 * time.Millisecond
		for tracker.Load().ComputeAge(nodeClock.Now()) < budget {
			time.Sleep(time.Millisecond)
		}
		for i := range 100 {
			var batch lookup.Batch
			batch.Budget = budget
			batch.AddKey([]byte("price:a"), 0)
			answer := c.readBatch(0, &batch)[0]
			require.Equal(t, lookup.StateAnswered, answer.State, answer.Reason)
			require.Equal(t, i == 0, answer.latency > 0)
			time.Sleep(7 * time.Millisecond)
		}
		time.Sleep(paceDurations[freshness.PaceTight])
		require.Equal(t, freshness.PaceIdle, tracker.GetPace(nodeClock.Now()))
	})
}
