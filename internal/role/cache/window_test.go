package cache

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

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

func TestLagCostsNoMoreThanHealth(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		base := c.caches[0].layout.Load().getBaseDataset()
		c.requireFresh(0, "order:changed", 0)
		c.requireFresh(0, "order:unchanged", 0)
		setLag(c.replicas, time.Minute)
		c.model.commitWrite("order:changed", "1")
		c.model.commitWrite("order:changed-missing", "1")
		time.Sleep(50 * time.Second)
		for _, key := range []string{"order:changed", "order:unchanged", "order:changed-missing", "order:missing"} {
			actual := c.requireFresh(0, key, 0)
			require.Equal(t, strings.Contains(key, ":changed"), actual.Found)
			require.Zero(t, actual.latency)
		}
		require.Zero(t, c.source.keyCount.Load())
		require.EqualValues(t, 4, c.replicas[0].readKeyCount.Load())
		require.Zero(t, c.replicas[1].readKeyCount.Load())
		require.Positive(t, base.getWindowBytes())
		_, err := c.caches[0].env.Metrics.(prometheus.Gatherer).Gather()
		require.NoError(t, err)
		time.Sleep(15 * time.Second)
		require.Zero(t, base.getWindowBytes())
	})
}

func TestWindowCoversRemoteReplicaWhoseLagBeganEarlier(t *testing.T) {
	runWithCluster(t, "", 1, func(_ *testing.T, c *testCluster) {
		c.source.hasTokens.Store(false)
		upstreams := &c.caches[0].layout.Load().getBaseDataset().upstreams
		nodes := slices.Clone(upstreams.Load().nodes)
		nodes[1].Region = "remote"
		upstreams.Store(newUpstreamList(nodes, upstreams.Load().peers, nodes[0].Region))
		c.replicas[1].lag.Store(int64(time.Minute))
		for i := range 300 {
			if i == 30 {
				c.replicas[0].lag.Store(int64(time.Minute))
			}
			c.model.commitWrite(fmt.Sprint("order:", i), "1")
			time.Sleep(100 * time.Millisecond)
		}
		c.replicas[0].replyDelay.Store(int64(time.Hour))
		for _, key := range []string{"order:0", "order:299", "order:missing"} {
			c.requireFresh(0, key, 0)
		}
	})
}

func TestMarginOfWindowGrowsWithLagAndEndsInBulkLoad(t *testing.T) {
	var margin windowMargin
	for position := range freshness.CommitIndex(100) {
		require.Zero(t, margin.selectTrimIndex(position, 0, 0))
	}
	assert.EqualValues(t, 25, margin.selectTrimIndex(100, 40, 2*maxMarginWindowBytes))
	assert.EqualValues(t, 95, margin.selectTrimIndex(101, 100, 0))
	assert.EqualValues(t, 101, margin.selectTrimIndex(102, 101, 2*maxMarginWindowBytes))
}

func TestCacheThatStartsDuringLagCoversItsFills(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		setLag(c.replicas, time.Minute)
		c.model.commitWrite("strict:changed", "1")
		time.Sleep(20 * time.Second)
		c.caches[0].env.Config.Store(parseConfig(t, "cache: {max_memory: 1MiB}\n"))
		time.Sleep(time.Second)
		require.True(t, c.requireFresh(0, "strict:changed", 0).Found)
		require.False(t, c.requireFresh(0, "strict:unchanged", 0).Found)
	})
}

func TestTruncatedWindowProvesNothing(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		s := c.caches[0].layout.Load().store
		s.Lock()
		s.maxWindowBytes = 1000
		s.Unlock()
		setLag(c.replicas, time.Minute)
		c.model.commitWrite("strict:a", "1", "stock:a", "1")
		c.model.commitWrite("strict:large", strings.Repeat("v", 1000))
		time.Sleep(5 * time.Second)
		require.Equal(t, lookup.StateRefused, c.readKey(0, "strict:a", 0).State)
		require.Equal(t, freshness.StatusDegraded, c.readKey(0, "stock:a", 0).status)
	})
}

func TestHotKeyDoesNotFillTheWindow(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		const maxWindowBytes = 4 << 20
		current := c.caches[0].layout.Load()
		current.store.Lock()
		current.store.maxWindowBytes = maxWindowBytes
		current.store.Unlock()
		c.requireFresh(0, "strict:resident", 0)
		setLag(c.replicas, time.Minute)
		time.Sleep(time.Second)
		c.model.commitWrite("strict:cold", "1")
		value := strings.Repeat("v", 32<<10)
		var indexes []freshness.CommitIndex
		for i := range 4 * maxWindowBytes / len(value) {
			indexes = append(indexes, c.model.commitWrite("strict:hot", fmt.Sprint(value, i), "strict:resident", fmt.Sprint(i, value)))
			time.Sleep(10 * time.Millisecond)
		}
		require.LessOrEqual(t, current.getBaseDataset().getWindowBytes(), maxWindowBytes)
		require.Equal(t, "1", string(c.requireFresh(0, "strict:cold", 0).Value))
		require.False(t, c.requireFresh(0, "strict:unchanged", 0).Found)
		require.Equal(t, fmt.Sprint(value, len(indexes)-1), string(c.requireFresh(0, "strict:hot", 0).Value))

		// readBatch compares each answer with the model. Only a recent version is still known.
		for _, index := range []freshness.CommitIndex{indexes[1], indexes[len(indexes)-3]} {
			batch := &lookup.Batch{RequestHeader: lookup.RequestHeader{IsPinned: true}}
			batch.AddKey([]byte("strict:resident"), index)
			actual := c.readBatch(0, batch)[0]
			require.Equal(t, lookup.StateAnswered, actual.State, actual.Reason)
			require.Equal(t, index != indexes[1], actual.Version == index)
		}
	})
}

func TestGapInStreamRenewsNoEntry(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.requireFresh(0, "strict:a", 0)
		setLag(c.replicas, time.Minute)
		c.sourceLog.skipsLog.Store(true)
		time.Sleep(tickInterval)
		c.model.commitWrite("strict:a", "1")
		time.Sleep(5 * time.Second)
		require.Less(t, c.caches[0].GetBaseAge(), time.Second)
		require.Equal(t, lookup.StateRefused, c.readKey(0, "strict:a", 0).State)
	})
}

func TestEscalatedEntryIgnoresOlderChanges(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		setLag(c.replicas, 3*time.Second)
		time.Sleep(4 * time.Second)
		c.model.commitWrite("order:set", "old", "order:deleted", "old")
		time.Sleep(2500 * time.Millisecond)
		c.model.commitWrite("order:set", "new", "order:deleted", "")
		// The stream brings the first transaction between the two rounds.
		for range 2 {
			require.Equal(t, "new", string(c.requireFresh(0, "order:set", 0).Value))
			require.False(t, c.requireFresh(0, "order:deleted", 0).Found)
			time.Sleep(time.Second)
		}
		require.EqualValues(t, 2, c.source.keyCount.Load())
	})
}

func TestKeysOnBothSidesOfTruncatedWindowGetOneAsOf(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		s := c.caches[0].layout.Load().store
		s.Lock()
		s.maxWindowBytes = 2000
		s.Unlock()
		c.model.commitWrite("strict:a", "1", "strict:b", "1", "stock:a", "1", "stock:b", "1")
		time.Sleep(time.Second)
		setLag(c.replicas, time.Minute)
		c.model.commitWrite("strict:large", strings.Repeat("v", 2000))
		time.Sleep(100 * time.Millisecond)
		index := c.model.commitWrite("strict:a", "2", "stock:a", "2")
		readPair := func(table string, floor freshness.CommitIndex) []outcome {
			batch := &lookup.Batch{}
			batch.AddKey([]byte(table+":a"), floor)
			batch.AddKey([]byte(table+":b"), floor)
			return c.readBatch(0, batch)
		}
		time.Sleep(300 * time.Millisecond)
		for _, actual := range readPair("strict", 0) {
			require.Equal(t, freshness.StatusFresh, actual.status, actual.Reason)
		}
		require.Equal(t, lookup.StateRefused, readPair("strict", index)[1].State)
		time.Sleep(5 * time.Second)
		for _, actual := range readPair("stock", 0) {
			require.Equal(t, freshness.StatusDegraded, actual.status, actual.Reason)
		}
		require.Zero(t, c.source.keyCount.Load())
	})
}
