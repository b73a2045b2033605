package cache

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

const warmQueueTimeout = 4 * time.Second

// readAbsentKeys starts keysPerMillisecond reads of new keys each millisecond, and waits for them.
func (c *testCluster) readAbsentKeys(duration time.Duration, keysPerMillisecond int, maxLatency time.Duration) {
	var readers sync.WaitGroup
	defer readers.Wait()
	for id := range int(duration/time.Millisecond) * keysPerMillisecond {
		if id%keysPerMillisecond == 0 {
			time.Sleep(time.Millisecond)
		}
		readers.Go(func() {
			actual := c.readKey(0, fmt.Sprintf("price:{s%d}:%d", id%50, id), 0)
			assert.Equal(c.T, freshness.StatusFresh, actual.status, actual.Reason)
			assert.Less(c.T, actual.latency, maxLatency)
		})
	}
}

// openWarmQueue returns once limitFills runs. closeQueue waits for its end.
func (c *testCluster) openWarmQueue() (closeQueue func()) {
	ctx, cancel := context.WithTimeout(c.T.Context(), warmQueueTimeout)
	var limiter sync.WaitGroup
	limiter.Go(func() { c.getBaseDataset(0).limitFills(ctx) })
	time.Sleep(releaseInterval)
	return func() {
		cancel()
		limiter.Wait()
	}
}

func TestIdleDistantReplicasTakeMoreFillsDuringWarmup(t *testing.T) {
	runWithCluster(t, "", 1, func(_ *testing.T, c *testCluster) {
		c.Network.SetLinks([]string{"dialer"}, func(_, _ string) simnet.Link { return simnet.Link{Delay: 15 * time.Millisecond} })
		c.restartCache(0)
		time.Sleep(2 * time.Second)
		defer c.openWarmQueue()()
		c.readAbsentKeys(2*time.Second, 3, 500*time.Millisecond)
	})
}

func TestWarmQueueClosesUnderLastingLoad(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		const replyDelay = fillTimeout / 2
		for _, replica := range c.replicas {
			replica.replyDelay.Store(int64(replyDelay))
		}
		openedAt, closeQueue := time.Now(), c.openWarmQueue()
		var load sync.WaitGroup
		load.Go(func() { c.readAbsentKeys(2*warmQueueTimeout, 1, lookup.MaxDuration) })
		time.Sleep(replyDelay / 2)
		closeQueue()
		require.InDelta(t, warmQueueTimeout, time.Since(openedAt), float64(2*releaseInterval))
		load.Wait()
		require.Empty(t, c.getBaseDataset(0).warmQueue.reads)
		require.Empty(t, c.getBaseDataset(0).warmQueue.readsByPrefix)
	})
}
