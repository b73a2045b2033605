package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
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

func TestWatchRaisesThePace(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		request := rowwatch.Request{Targets: []rowwatch.Target{{Key: []byte("price:a")}}}
		opened, err := c.caches[0].OpenWatch(request, func(*config.Table) error { return nil })
		require.NoError(t, err)
		defer opened.Close()
		_, err = opened.ReadUpdate(t.Context(), time.Second)
		require.NoError(t, err)
		tracker := c.caches[0].layout.Load().getBaseDataset().rows.Tracker
		require.Equal(t, freshness.PaceWatch, tracker.GetPace(c.caches[0].env.Clock.Now()))
	})
}
