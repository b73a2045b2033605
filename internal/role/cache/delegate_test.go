package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

var keysOfEveryKind = []string{"strict:a", "order:a", "stock:a", "card:a", "copy:a", "label:a"}

func (c *testCluster) commitEveryKind(value string) freshness.CommitIndex {
	return c.model.commitWrite("strict:a", value, "order:a", value, "stock:a", value, "price:a", value)
}

func (c *testCluster) countDelegatedKeys(cacheIndex int) (keyCount uint64) {
	for _, path := range c.Config.Paths {
		keyCount += c.caches[cacheIndex].metrics.getPathCounters(path.Name).computeTotal(counterDelegated)
	}
	return keyCount
}

func (c *testCluster) getServingState(cacheIndex int) any {
	return c.caches[cacheIndex].GetStatus().Details["serving_state"]
}

func TestStartingCacheRefusesAndEscalatesNothing(t *testing.T) {
	for cacheCount := 1; cacheCount <= 2; cacheCount++ {
		runWithCluster(t, "", cacheCount, func(t *testing.T, c *testCluster) {
			floor := c.commitEveryKind("1")
			for _, key := range keysOfEveryKind {
				c.restartCache(0)
				require.Less(t, c.requireFresh(0, key, floor).latency, 200*time.Millisecond, key)
			}
			require.Zero(t, c.source.keyCount.Load())
		})
	}
}

func TestLaggingCachePassesReadsToCurrentPeer(t *testing.T) {
	runWithCluster(t, "", 2, func(t *testing.T, c *testCluster) {
		c.caches[0].env.InjectedLag.Store(time.Minute)
		// The floor is ahead of the stream at first, and later the stream is past every budget too.
		for _, delay := range []time.Duration{time.Second, 10 * time.Second} {
			time.Sleep(delay)
			floor := c.commitEveryKind("1")
			for _, key := range keysOfEveryKind {
				c.requireFresh(0, key, floor)
			}
			require.Equal(t, stateCatchingUp, c.getServingState(0))
		}
		require.Equal(t, lookup.CodeInvalidFloor, c.readKey(0, "strict:a", 1000).Code)
		require.Zero(t, c.source.keyCount.Load())
		require.Zero(t, c.countDelegatedKeys(1))

		c.caches[0].env.InjectedLag.Store(0)
		time.Sleep(time.Second)
		delegatedCount := c.countDelegatedKeys(0)
		c.requireFresh(0, "strict:a", c.commitEveryKind("2"))
		require.Equal(t, delegatedCount, c.countDelegatedKeys(0))
		require.Equal(t, stateServing, c.getServingState(0))
	})
}

func TestReadContinuesLocallyWhenPeerFails(t *testing.T) {
	runWithCluster(t, "", 2, func(t *testing.T, c *testCluster) {
		c.caches[0].env.InjectedLag.Store(time.Minute)
		time.Sleep(5 * time.Second)
		c.stopCaches[1]()
		c.requireFresh(0, "order:a", 0)
		require.EqualValues(t, 1, c.countDelegatedKeys(0))
		require.EqualValues(t, 1, c.source.keyCount.Load())
	})
}

func TestLaggingCachePassesFailedFillToPeer(t *testing.T) {
	runWithCluster(t, "", 2, func(_ *testing.T, c *testCluster) {
		c.requireFresh(1, "strict:a", 0)
		c.caches[0].env.InjectedLag.Store(time.Minute)
		for _, replica := range c.replicas {
			replica.replyDelay.Store(int64(time.Minute))
		}
		c.requireFresh(0, "strict:a", 0)
	})
}

func TestDelegatedReadIsNotDelegatedAgain(t *testing.T) {
	runWithCluster(t, "", 2, func(t *testing.T, c *testCluster) {
		c.caches[0].env.InjectedLag.Store(time.Minute)
		time.Sleep(5 * time.Second)
		batch := &lookup.Batch{RequestHeader: lookup.RequestHeader{IsDelegated: true}}
		batch.AddKey([]byte("strict:a"), 0)
		require.Equal(t, lookup.CodeBudgetExceeded, c.readBatch(0, batch)[0].Code)
	})
}

func TestSourceOutageDelegatesAndDelaysNothing(t *testing.T) {
	runWithCluster(t, "", 2, func(t *testing.T, c *testCluster) {
		c.requireFresh(0, "strict:a", 0)
		c.model.setDown(true)
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			require.Zero(t, c.readKey(0, "strict:a", 0).latency)
			require.Equal(t, stateServing, c.getServingState(0))
			require.False(t, c.caches[0].IsIsolated())
		}
		require.Equal(t, lookup.StateRefused, c.readKey(0, "strict:a", 0).State)
		require.Zero(t, c.countDelegatedKeys(0))
	})
}

func TestFillThatTimesOutAtBusyReplicasIsNotEscalated(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		setDelay := func(delay time.Duration) {
			for _, replica := range c.replicas {
				replica.replyDelay.Store(int64(delay))
			}
		}
		setDelay(time.Minute)
		slowRead := make(chan outcome)
		go func() { slowRead <- c.readKey(0, "order:slow", 0) }()
		time.Sleep(fillTimeout / 2)
		setDelay(0)
		c.requireFresh(0, "order:other", 0)
		require.Equal(t, freshness.StatusFresh, (<-slowRead).status)
		require.Zero(t, c.source.keyCount.Load())

		// Replicas that answer nothing are down.
		setDelay(time.Minute)
		c.requireFresh(0, "order:last", 0)
		require.EqualValues(t, 1, c.source.keyCount.Load())
	})
}
