package escalation

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// countDemands returns the demands that client sends during duration.
func countDemands(client *Client, duration time.Duration) (demandCount int) {
	const pollInterval = 5 * time.Millisecond
	for range duration / pollInterval {
		time.Sleep(pollInterval)
		synctest.Wait()
		client.mutex.Lock()
		for _, l := range client.links {
			if time.Since(l.lastDemandAt) < pollInterval {
				demandCount++
			}
		}
		client.mutex.Unlock()
	}
	return demandCount
}

func TestLargeFleetUsesTheCapWithFewDemands(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const maxRate, seconds = 6000, 3
		c := startCluster(t, maxRate, 192)
		for _, client := range c.clients {
			c.startLoad(client, "price", 5, 37*time.Millisecond)
		}
		time.Sleep(time.Second)
		arrivalCount := c.countArrivals()
		demandRate := countDemands(c.clients[0], seconds*time.Second) / seconds
		arrivalRate := (c.countArrivals() - arrivalCount) / seconds
		t.Logf("demands per second of one cache=%d arrivals per second=%d", demandRate, arrivalRate)
		require.LessOrEqual(t, demandRate, 7*len(c.members))
		require.Greater(t, arrivalRate, maxRate*7/10)
	})
}

func TestLoadOnGatewayInShortageFollowsTheCap(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const maxRate, seconds = 6000, 3
		c := startClusterWithGateways(t, maxRate, 60, 1)
		for _, client := range c.clients {
			c.startLoad(client, "price", 10, 5*time.Millisecond)
		}
		time.Sleep(time.Second)
		arrivalCount, refusedCount := c.countArrivals(), testutil.ToFloat64(c.proxies[0].client.noTokenCount)
		time.Sleep(seconds * time.Second)
		refusedRate := int(testutil.ToFloat64(c.proxies[0].client.noTokenCount)-refusedCount) / seconds
		t.Logf("keys per second that the gateway refuses=%d", refusedRate)
		require.Less(t, refusedRate, maxRate*5/4)
		require.Greater(t, (c.countArrivals()-arrivalCount)/seconds, maxRate*8/10)
	})
}

func TestBusyCacheBehindGatewaysUsesSharesOfIdleCaches(t *testing.T) {
	t.Parallel()
	const maxRate, seconds, readsPerSecond = 6000, 4, 500
	for keyCount, expectedRate := range map[int]int{10: 4900, 36: 5200} {
		synctest.Test(t, func(t *testing.T) {
			c := startClusterWithGateways(t, maxRate, 30, 6)
			client, prices := c.clients[0], c.Config.FindTable([]byte("price")).Path
			c.startReads(keyCount, time.Second/readsPerSecond, func() readOutcome {
				if _, reason := client.FindRefusal(prices); reason != "" {
					return readOutcome{last: lookup.Answer{State: lookup.StateRefused}}
				}
				return readKeys(client, "price", keyCount)
			})
			time.Sleep(3 * time.Second)
			arrivalCount := c.countArrivals()
			time.Sleep(seconds * time.Second)
			arrivalRate := (c.countArrivals() - arrivalCount) / seconds
			t.Logf("offered_rate=%d arrival_rate=%d", keyCount*readsPerSecond, arrivalRate)
			require.Greater(t, arrivalRate, expectedRate)
		})
	}
}
