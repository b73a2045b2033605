package escalation

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// delayReplies keeps each call open for delay.
func (c *cluster) delayReplies(delay time.Duration) {
	c.DelayLinks(sourceNames[:1], append(c.gatewayNames, c.cacheNames...), fault.Delay{Duration: delay})
	synctest.Wait()
}

func TestConcurrentReadsShareKeys(t *testing.T) {
	runWithAndWithoutGateways(t, func(t *testing.T, gatewayCount int) {
		c := startClusterWithGateways(t, 50_000, 1, gatewayCount)
		c.delayReplies(5 * time.Millisecond)
		var reads sync.WaitGroup
		for i := range 1000 {
			reads.Go(func() {
				var batch lookup.Batch
				batch.AddKey(fmt.Append(nil, "price:", i%10), 0)
				batch.AddKey(fmt.Append(nil, "price:", 10+i%7), 0)
				assert.Equal(t, 2, readBatch(c.clients[0], &batch).answeredCount)
			})
		}
		reads.Wait()
		require.LessOrEqual(t, c.countArrivals(), 2+17, "the first read, and then one call for all others")
	})
}

func TestGatewayCoalescesItsCaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterWithGateways(t, 50_000, 30, 3)
		c.delayReplies(5 * time.Millisecond)
		var reads sync.WaitGroup
		for i := 0; i < len(c.clients); i += 3 {
			reads.Go(func() {
				var batch lookup.Batch
				batch.AddKey([]byte("price:hot"), 0)
				assert.Equal(t, 1, readBatch(c.clients[i], &batch).answeredCount)
			})
		}
		reads.Wait()
		require.Equal(t, 1, c.countArrivals())
		c.members[0].mutex.Lock()
		defer c.members[0].mutex.Unlock()
		require.Len(t, c.members[0].holders, 3, "only gateways connect to a member")
	})
}

func TestHighFloorDelaysNoOtherRead(t *testing.T) {
	runWithAndWithoutGateways(t, func(t *testing.T, gatewayCount int) {
		c := startClusterWithGateways(t, 50_000, 1, gatewayCount)
		c.delayReplies(5 * time.Millisecond)
		var reads sync.WaitGroup
		for i := range 60 {
			reads.Go(func() {
				// The members are at index 1.
				var batch lookup.Batch
				batch.AddKey([]byte("price:hot"), freshness.CommitIndex(2-i%3))
				outcome := readBatch(c.clients[0], &batch)
				if i%3 == 0 {
					assert.Equal(t, lookup.StateRefused, outcome.last.State)
				} else {
					assert.Equal(t, 1, outcome.answeredCount)
					assert.Less(t, outcome.elapsed, 10*time.Millisecond)
				}
			})
			time.Sleep(300 * time.Microsecond)
		}
		reads.Wait()
	})
}

func TestReadHonorsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 50_000, 1)
		c.delayReplies(50 * time.Millisecond)
		batch := newBatch("price", 1)
		batch.Timeout = 10 * time.Millisecond
		outcome := readBatch(c.clients[0], batch)
		require.Equal(t, lookup.CodeDeadlineExceeded, outcome.last.Code)
		require.Equal(t, batch.Timeout, outcome.elapsed)
	})
}

func TestLowPriorityComesLast(t *testing.T) {
	runWithAndWithoutGateways(t, func(t *testing.T, gatewayCount int) {
		// The rate of low-priority reads varies by 24 keys/s between windows, so its limit applies to their mean.
		const maxRate, windowSeconds, windowCount = 3000, 5, 4
		c := startClusterWithGateways(t, maxRate, 1, gatewayCount)
		tightened := c.startReads(10, time.Millisecond, func() readOutcome {
			batch := newBatch("price", 10)
			batch.HasLowPriority = true
			return readBatch(c.clients[0], batch)
		})
		ordinary := c.startLoad(c.clients[0], "price", 10, 5*time.Millisecond)
		time.Sleep(3 * time.Second)
		tightened.answeredCount.Store(0)
		for range windowCount {
			ordinary.answeredCount.Store(0)
			time.Sleep(windowSeconds * time.Second)
			require.Greater(t, int(ordinary.answeredCount.Load())/windowSeconds, 2000*98/100)
		}
		lowPriorityRate := int(tightened.answeredCount.Load()) / (windowCount * windowSeconds)
		require.Greater(t, lowPriorityRate, (maxRate-2000-400)*8/10, "the ordinary reads also hold 400 tokens")
	})
}

func TestShortageKeepsReadsFromGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxRate, seconds, keysPerSecond = 3000, 4, 200_000
		c := startClusterWithGateways(t, maxRate, 1, 3)
		client, prices := c.clients[0], c.Config.FindTable([]byte("price")).Path
		running := c.startReads(10, 10*time.Second/keysPerSecond, func() readOutcome {
			if code, reason := client.FindRefusal(prices); reason != "" {
				assert.Equal(t, lookup.CodeNoToken, code)
				return readOutcome{last: lookup.Answer{State: lookup.StateRefused}}
			}
			outcome := readKeys(client, "price", 10)
			assert.True(t, outcome.answeredCount == 10 || outcome.last.Code == lookup.CodeNoToken && outcome.elapsed < 50*time.Millisecond)
			return outcome
		})
		orders := c.startLoad(client, "order", 1, 50*time.Millisecond)
		time.Sleep(seconds * time.Second)
		require.Less(t, int(testutil.ToFloat64(c.proxies[0].client.noTokenCount))/seconds, keysPerSecond/20)
		require.Greater(t, c.countArrivals()/seconds, maxRate*8/10)
		require.Greater(t, orders.answeredCount.Load(), orders.askedCount.Load()*95/100, "another path has its own tokens")
		running.stop()
		time.Sleep(100 * time.Millisecond)
		_, reason := client.FindRefusal(prices)
		require.Empty(t, reason)
	})
}

func TestFindRefusalFollowsOutageAndRecovery(t *testing.T) {
	runWithAndWithoutGateways(t, func(t *testing.T, gatewayCount int) {
		c := startClusterWithGateways(t, 50_000, 1, gatewayCount)
		requireReason := func(delay time.Duration, expected string) {
			t.Helper()
			time.Sleep(delay)
			_, actual := c.clients[0].FindRefusal(c.Config.Paths[0])
			require.Equal(t, expected, actual)
		}
		requireReason(0, "")
		c.members[0].isStalled.Store(true)
		c.members[1].stop()
		c.members[2].stop()
		requireReason(time.Second, "")
		requireReason(2*time.Second, ReasonNoMember)
		requireReason(20*time.Second, ReasonNoMember)
		c.members[0].isStalled.Store(false)
		requireReason(100*time.Millisecond, "")
	})
}

func TestFailedGatewayCostsNoRefusal(t *testing.T) {
	for name, injectFault := range map[string]func(*cluster){
		"killed":        func(c *cluster) { c.stopProxies[0]() },
		"silent":        func(c *cluster) { c.PartitionNodes("gateway-0") },
		"region silent": func(c *cluster) { c.PartitionNodes("gateway-0", "gateway-3") },
		"slow": func(c *cluster) {
			c.DelayLinks([]string{"gateway-0"}, append(c.cacheNames, sourceNames...), fault.Delay{Duration: time.Second})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startClusterWithGateways(t, 50_000, 1, 6)
				running := c.startLoad(c.clients[0], "price", 10, 5*time.Millisecond)
				time.Sleep(time.Second)
				injectFault(c)
				time.Sleep(8 * time.Second)
				running.stop()
				require.Equal(t, running.askedCount.Load(), running.answeredCount.Load())
			})
		})
	}
}
