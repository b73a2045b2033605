package cache

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

func getWindows(c *Cache) map[string]streamStatus {
	return c.GetStatus().Details["bypass_windows"].(map[string]streamStatus)
}

func TestBypassKeepsLaggingPathFresh(t *testing.T) {
	for form, expectedEscalations := range map[string]int64{"values": 0, "hashes": 2} {
		t.Run(form, func(t *testing.T) {
			runWithCluster(t, "escalation: {bypass_form: "+form+"}\n", 2, func(t *testing.T, c *testCluster) {
				c.requireFresh(1, "order:changed", 0)
				c.requireFresh(1, "order:unchanged", 0)
				setLag(c.replicas, time.Minute)
				c.model.commitWrite("order:changed", "1")
				c.model.commitWrite("order:changed-missing", "1")
				time.Sleep(20 * time.Second)
				for range 2 {
					for _, key := range []string{"order:changed", "order:unchanged", "order:changed-missing", "order:missing"} {
						require.Equal(t, strings.Contains(key, ":changed"), c.requireFresh(1, key, 0).Found)
					}
					time.Sleep(5 * time.Second)
				}
				require.Equal(t, expectedEscalations, c.source.keyCount.Load())
				require.Equal(t, "cache-0", getWindows(c.caches[1])["order_status"].Upstream)
				require.EqualValues(t, 4, c.sourceLog.subscriptionCount.Load(), "one for each path")
				_, err := c.caches[1].env.Metrics.(prometheus.Gatherer).Gather()
				require.NoError(t, err)

				time.Sleep(time.Minute)
				require.Zero(t, getWindows(c.caches[1])["strict"].ChangeCount)
				setLag(c.replicas, 0)
				time.Sleep(3 * time.Second)
				require.Empty(t, getWindows(c.caches[1]))
				require.Zero(t, c.sourceLog.subscriptionCount.Load())
			})
		})
	}
}

func TestTruncatedBypassProvesNothing(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.requireFresh(0, "strict:a", 0)
		setLag(c.replicas, time.Minute)
		c.sourceLog.skipsLog.Store(true)
		time.Sleep(tickInterval)
		c.model.commitWrite("strict:a", "1")
		time.Sleep(5 * time.Second)
		require.Equal(t, lookup.StateRefused, c.readKey(0, "strict:a", 0).State)
	})
}

func TestAutoFormSwitchesToHashesOnNarrowLink(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.requireFresh(0, "strict:a", 0)
		setLag(c.replicas, time.Minute)
		c.sourceLog.bytesPerSecond.Store(400 << 10)
		for i := range 500 {
			c.model.commitWrite(fmt.Sprint("strict:", i), strings.Repeat("v", 8<<10))
			time.Sleep(10 * time.Millisecond)
			c.requireFresh(0, "strict:a", 0)
		}
		require.Equal(t, config.BypassHashes, getWindows(c.caches[0])["strict"].Form)
		time.Sleep(3 * minHashesDuration)
		require.Equal(t, config.BypassValues, getWindows(c.caches[0])["strict"].Form)
	})
}

func TestFloorsOpenWindowOfLoosePath(t *testing.T) {
	runWithCluster(t, "", 2, func(t *testing.T, c *testCluster) {
		c.source.hasTokens.Store(false)
		setLag(c.replicas, 900*time.Millisecond)
		time.Sleep(3 * time.Second)
		require.NotContains(t, getWindows(c.caches[1]), "prices", "the lag is far from this budget")
		for i := range 20 {
			index := c.model.commitWrite("price:a", fmt.Sprint(i))
			require.Equal(t, index, c.requireFresh(1, "price:a", index).Version)
			time.Sleep(250 * time.Millisecond)
		}
		require.Equal(t, "cache-0", getWindows(c.caches[1])["prices"].Upstream)
	})
}

func TestOwnWritesAreReadWithoutTokensWhileLagBegins(t *testing.T) {
	runWithCluster(t, "", 2, func(t *testing.T, c *testCluster) {
		c.source.hasTokens.Store(false)
		setLag(c.replicas, time.Minute)
		var readers sync.WaitGroup
		for i := range 200 {
			time.Sleep(10 * time.Millisecond)
			key := fmt.Sprint([]string{"order:", "price:", "stock:"}[i%3], i)
			index := c.model.commitWrite(key, "1")
			readers.Go(func() {
				actual := c.readKey(i%2, key, index)
				assert.Equal(t, freshness.StatusFresh, actual.status, "key=%s reason=%s", key, actual.Reason)
			})
		}
		readers.Wait()
	})
}

func TestWindowKeepsLastValueOfEachKey(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		setLag(c.replicas, time.Minute)
		time.Sleep(time.Second)
		c.model.commitWrite("strict:cold", "1")
		value := strings.Repeat("v", 256<<10)
		for range 2 * minWindowValueBytes / len(value) {
			c.model.commitWrite("strict:hot", value)
			time.Sleep(10 * time.Millisecond)
		}
		require.Equal(t, "1", string(c.requireFresh(0, "strict:cold", 0).Value))
	})
}

func TestAutoFormKeepsValuesThroughShortBacklog(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		setLag(c.replicas, time.Minute)
		time.Sleep(2 * time.Second)
		// The backlog takes almost 2 s to send, which is under half of the path's budget.
		c.sourceLog.bytesPerSecond.Store(256 << 10)
		for i := range 400 {
			if i < 60 {
				c.model.commitWrite(fmt.Sprint("price:", i), strings.Repeat("v", 8<<10))
			}
			time.Sleep(10 * time.Millisecond)
			require.Equal(t, config.BypassValues, getWindows(c.caches[0])["prices"].Form)
		}
	})
}

func TestStreamCanWaitOnlyWhileWindowsAreCurrent(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		base := c.caches[0].layout.Load().getBaseDataset()
		require.False(t, base.isBypassed.Load())
		setLag(c.replicas, time.Minute)
		time.Sleep(20 * time.Second)
		require.True(t, base.isBypassed.Load())
		c.model.setDown(true)
		time.Sleep(1200 * time.Millisecond)
		require.False(t, base.isBypassed.Load())
	})
}

func TestFirstFloorLateInLagWaitsForItsWindow(t *testing.T) {
	runWithCluster(t, "  loose: {tables: [loose], budget: 10m, policy: escalate}\n", 2, func(t *testing.T, c *testCluster) {
		c.source.hasTokens.Store(false)
		setLag(c.replicas, time.Minute)
		time.Sleep(5 * time.Second)
		require.NotContains(t, getWindows(c.caches[1]), "loose")
		require.Less(t, c.requireFresh(1, "loose:a", c.model.commitWrite("order:a", "1")).latency, bypassStartDuration)
	})
}
