package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Tokens are available throughout, so only the cache's own decisions keep reads from the source.
func TestReturningSourceGetsEachKeyAtMostOnceAndNoneAfterItsWatermark(t *testing.T) {
	for _, replicaLag := range []time.Duration{0, time.Minute} {
		runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
			const keyCount = 50
			readKeys := func(first, end int) {
				for i := first; i < end; i++ {
					c.requireFresh(0, fmt.Sprint("order:", i), 0)
				}
			}
			readKeys(0, 2*keyCount)
			c.model.setDown(true)
			setLag(c.replicas, replicaLag)
			time.Sleep(20 * time.Second)
			readCount := c.countReplicaReads()

			// The source answers escalations for a second before the stream has caught up.
			setLag([]*fakeUpstream{c.sourceLog}, time.Minute)
			c.model.setDown(false)
			for range 8 {
				readKeys(0, keyCount)
				time.Sleep(100 * time.Millisecond)
			}
			require.EqualValues(t, keyCount, c.source.keyCount.Load())

			setLag([]*fakeUpstream{c.sourceLog}, 0)
			time.Sleep(settleDelay)
			for range 50 {
				readKeys(0, 2*keyCount)
				time.Sleep(100 * time.Millisecond)
			}
			require.EqualValues(t, keyCount, c.source.keyCount.Load())
			require.Equal(t, readCount, c.countReplicaReads())
		})
	}
}
