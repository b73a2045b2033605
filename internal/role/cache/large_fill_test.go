package cache

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// commitLargeValues returns keys with 45 MiB that no cache stores, and that a replica sends in 1.5 s.
func (c *testCluster) commitLargeValues() []string {
	keys := listNumberedKeys("price:%d", 15)
	c.commitValues(3<<20, keys...)
	for _, replica := range c.replicas {
		replica.bytesPerSecond.Store(30 << 20)
	}
	// The window no longer holds the values.
	time.Sleep(3 * trimInterval)
	return keys
}

func TestLargestReadIsFilledOverSlowLink(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		keys := c.commitLargeValues()
		require.Equal(t, map[string]int{"answered": len(keys)}, c.countOutcomes(keys...))
		require.Zero(t, c.source.keyCount.Load())
	})
}

func TestSmallMissDoesNotWaitBehindLargeValues(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		keys := c.commitLargeValues()
		var reads sync.WaitGroup
		var batches []*lookup.Batch
		for i := range 5 {
			// Reads of the same keys would share a fill.
			batches = append(batches, buildBatch(0, append(keys, fmt.Sprint("price:other", i))...))
			reads.Add(1)
			c.caches[0].StartRead(batches[len(batches)-1], nil, reads.Done)
		}
		for _, key := range listNumberedKeys("order:%d", 20) {
			require.Less(t, c.requireFresh(0, key, 0).latency, hedgeDelay)
			time.Sleep(50 * time.Millisecond)
		}
		reads.Wait()
		codeCounts := map[string]int{}
		for _, batch := range batches {
			if item := &batch.Items[0]; item.Found {
				codeCounts["answered"]++
			} else {
				codeCounts[item.Code.String()]++
			}
		}
		require.Equal(t, map[string]int{"answered": 1, "overloaded": 4}, codeCounts)
		require.Zero(t, c.source.keyCount.Load())
	})
}

func TestOneLargeValueDoesNotSerializeTheReadsOfItsTable(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		const replyDelay = 80 * time.Millisecond
		c.requireFresh(0, c.commitLargeValues()[0], 0)
		for _, replica := range c.replicas {
			replica.replyDelay.Store(int64(replyDelay))
		}
		var reads sync.WaitGroup
		for _, prefix := range listNumberedKeys("price:%d-", 100) {
			reads.Go(func() {
				for _, actual := range c.readBatch(0, buildBatch(0, listNumberedKeys(prefix+"%d", 16)...)) {
					assert.Equal(t, lookup.StateAnswered, actual.State, actual.Reason)
					assert.Less(t, actual.latency, 4*replyDelay)
				}
			})
		}
		reads.Wait()
	})
}

func TestReadsOfOneLargeValueShareAFill(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		key := c.commitLargeValues()[0]
		c.requireFresh(0, key, 0)
		readCount := c.countReplicaReads()
		var reads sync.WaitGroup
		for range 60 {
			reads.Go(func() { assert.Len(t, c.readKey(0, key, 0).Value, 3<<20) })
		}
		reads.Wait()
		require.Equal(t, readCount+1, c.countReplicaReads())
	})
}

func TestReadsEscalateWhenReplicasAreSilentAfterALargeValue(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		c.requireFresh(0, c.commitLargeValues()[0], 0)
		pausedUntil := time.Now().Add(5 * time.Second)
		for _, replica := range c.replicas {
			replica.pausedUntil.Store(&pausedUntil)
		}
		// This read blocks the shared connections too.
		c.requireFresh(0, "order:a", 0)
		var reads sync.WaitGroup
		for _, prefix := range listNumberedKeys("price:%d-", 20) {
			reads.Go(func() {
				for _, actual := range c.readBatch(0, buildBatch(0, listNumberedKeys(prefix+"%d", 20)...)) {
					assert.Equal(t, lookup.StateAnswered, actual.State, actual.Reason)
				}
			})
		}
		reads.Wait()
		time.Sleep(time.Until(pausedUntil))
	})
}
