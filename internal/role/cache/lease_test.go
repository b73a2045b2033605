package cache

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

func TestMissesShareCallsOnlyWhileOneIsInFlight(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		const replyDelay, missCount = 5 * time.Millisecond, 1000
		for _, replica := range c.replicas {
			replica.replyDelay.Store(int64(replyDelay))
		}
		require.Equal(t, replyDelay, c.requireFresh(0, "order:first", 0).latency)
		var readers sync.WaitGroup
		for i := range missCount {
			time.Sleep(50 * time.Microsecond)
			readers.Go(func() {
				actual := c.readKey(0, fmt.Sprint("order:", i), 0)
				assert.Equal(t, freshness.StatusFresh, actual.status)
				assert.LessOrEqual(t, actual.latency, replyDelay+maxBatchDelay)
			})
		}
		readers.Wait()
		require.Less(t, c.replicas[0].readCallCount.Load()+c.replicas[1].readCallCount.Load(), int64(missCount/10))
	})
}

func TestSilentReplicasBoundEveryRead(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		for _, replica := range c.replicas {
			replica.replyDelay.Store(int64(time.Hour))
		}
		c.source.hasTokens.Store(false)
		var readers sync.WaitGroup
		for i := range 3000 {
			time.Sleep(time.Millisecond)
			readers.Go(func() {
				actual := c.readKey(0, fmt.Sprint("order:", i), 0)
				assert.Equal(t, lookup.StateRefused, actual.State)
				assert.Regexp(t, `^value not fetched: path=order_status`, actual.Reason)
				assert.LessOrEqual(t, actual.latency, lookup.MaxDuration)
			})
		}
		readers.Wait()
		c.replicas[1].replyDelay.Store(0)
		time.Sleep(5 * time.Second)
		c.requireFresh(0, "order:0", 0)
	})
}

func TestShortTimeoutFailsNoReadThatSharesItsFill(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		for _, replica := range c.replicas {
			replica.replyDelay.Store(int64(5 * time.Millisecond))
		}
		for _, key := range []string{"strict:a", "order:a"} {
			batch := buildBatch(0, key)
			batch.Timeout = 2 * time.Millisecond
			go c.readBatch(0, batch)
			time.Sleep(time.Millisecond)
			c.requireFresh(0, key, 0)
		}
		require.Zero(t, c.source.keyCount.Load())
	})
}

func TestAnswerThatAgedDuringItsFillIsRenewed(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		for _, replica := range c.replicas {
			replica.replyDelay.Store(int64(150 * time.Millisecond))
		}
		batch := buildBatch(0, "strict:a")
		batch.Budget = 100 * time.Millisecond
		require.Equal(t, freshness.StatusFresh, c.readBatch(0, batch)[0].status)
	})
}

func TestReadEndsAtItsOwnDeadline(t *testing.T) {
	for name, blockedKeyCount := range map[string]int{"in a call of another read": 1, "behind the limit of calls": maxFillCalls * maxCallKeys} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
				for _, replica := range c.replicas {
					replica.replyDelay.Store(int64(fillTimeout - 100*time.Millisecond))
				}
				keys := make([]string, blockedKeyCount)
				for i := range keys {
					keys[i] = fmt.Sprint("order:", i)
				}
				var readers sync.WaitGroup
				for part := range slices.Chunk(keys, maxCallKeys) {
					readers.Go(func() { assert.Equal(t, freshness.StatusFresh, c.readBatch(0, buildBatch(0, part...))[0].status) })
				}
				time.Sleep(time.Millisecond)
				for _, timeout := range []time.Duration{300 * time.Millisecond, 60 * time.Millisecond, 50 * time.Millisecond} {
					readers.Go(func() {
						batch := buildBatch(0, "order:0", "order:other")
						batch.Timeout = timeout
						for _, actual := range c.readBatch(0, batch) {
							assert.Equal(t, lookup.CodeDeadlineExceeded, actual.Code)
							assert.GreaterOrEqual(t, actual.latency, timeout)
							assert.LessOrEqual(t, actual.latency, timeout+reviewInterval)
						}
					})
				}
				readers.Wait()
			})
		})
	}
}

func TestMissesShareFewerCallsOnASlowNetwork(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		const roundTrip, missCount, missInterval = 3 * time.Millisecond, 1000, 100 * time.Microsecond
		c.Network.SetLinks([]string{"dialer"}, func(_, _ string) simnet.Link { return simnet.Link{Delay: roundTrip / 2} })
		c.restartCache(0)
		time.Sleep(2 * time.Second)
		require.Equal(t, roundTrip, c.requireFresh(0, "order:first", 0).latency)
		countCalls := func() int64 { return c.replicas[0].readCallCount.Load() + c.replicas[1].readCallCount.Load() }
		earlierCount := countCalls()
		var readers sync.WaitGroup
		for i := range missCount {
			time.Sleep(missInterval)
			readers.Go(func() {
				actual := c.readKey(0, fmt.Sprint("order:", i), 0)
				assert.Equal(t, freshness.StatusFresh, actual.status)
				assert.LessOrEqual(t, actual.latency, 2*roundTrip)
			})
		}
		readers.Wait()
		require.LessOrEqual(t, countCalls()-earlierCount, int64(missCount*missInterval/roundTrip)+2)
	})
}
