package cache

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/rowcache"
)

// writeHotKeys gives new values to the rows of a table and a view, and returns their keys with that of an absence.
func (c *testCluster) writeHotKeys(value string) (keys []string) {
	for id := range 100 {
		c.model.commitWrite(fmt.Sprint("order:", id), value)
		keys = append(keys, fmt.Sprint("order:", id), fmt.Sprint("copy:", id))
	}
	time.Sleep(settleDelay)
	return append(keys, "order:absent")
}

func (c *testCluster) readEachKey(cacheIndex int, keys []string) {
	for _, key := range keys {
		c.requireFresh(cacheIndex, key, 0)
	}
}

func (c *testCluster) countUpstreamReads() int64 {
	return c.countReplicaReads() + c.builders[0].readKeyCount.Load() + c.builders[1].readKeyCount.Load()
}

// requireWarm waits for the warm-up, after which the keys that the cache owns must need no fill.
func (c *testCluster) requireWarm(cacheIndex int, keys []string) {
	c.T.Helper()
	time.Sleep(time.Second)
	require.Equal(c.T, stateServing, c.getServingState(cacheIndex))
	readCount, ownedCount := c.countUpstreamReads(), 0
	for _, key := range keys {
		if c.caches[cacheIndex].layout.Load().ownedSlots.Contains(keyspace.ComputeSlot([]byte(key))) {
			c.requireFresh(cacheIndex, key, 0)
			ownedCount++
		}
	}
	require.Positive(c.T, ownedCount)
	require.Equal(c.T, readCount, c.countUpstreamReads())
	require.Zero(c.T, c.source.keyCount.Load())
}

func TestCachesThatStartTogetherCheckpointInDifferentSeconds(t *testing.T) {
	countsBySecond := map[time.Duration]int{}
	for i := range 200 {
		phase := computeCheckpointPhase(fmt.Sprint("cache-", i))
		require.LessOrEqual(t, phase, minCheckpointInterval)
		countsBySecond[phase/time.Second]++
		require.Less(t, countsBySecond[phase/time.Second], 40)
	}
}

func TestCacheWithoutDiskOrPeerWarmsUpFromItsCheckpoint(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.completePartitions()
		keys := append(c.writeHotKeys("1"), "card:{s1}:99")
		c.readEachKey(0, keys)
		time.Sleep(minCheckpointInterval)
		// The model checks that no value is from before these writes.
		c.writeHotKeys("2")
		for _, replica := range c.replicas {
			replica.replyDelay.Store(int64(settleDelay))
		}
		c.restartCache(0)
		time.Sleep(settleDelay / 2)
		require.Equal(t, stateWarming, c.getServingState(0))
		c.writeHotKeys("3")
		c.requireWarm(0, keys)
		require.Len(t, c.getBaseDataset(0).rows.ListPartitions(), 2)
	})
}

func TestCacheWarmsUpFromSibling(t *testing.T) {
	runWithCluster(t, "", 2, func(t *testing.T, c *testCluster) {
		keys := c.writeHotKeys("1")
		c.readEachKey(0, keys)
		c.restartCache(1)
		c.requireWarm(1, keys)
		require.Less(t, c.caches[1].layout.Load().store.GetStatistics().EntryCount, int64(len(keys)*2/3))
	})
}

func TestCacheWarmsUpFromAnotherRegion(t *testing.T) {
	runWithCluster(t, "", 2, func(_ *testing.T, c *testCluster) {
		keys := c.writeHotKeys("1")
		c.readEachKey(0, keys)
		c.changePlacement(func(caches []topology.Node) { caches[1].Region = "r2" })
		c.restartCache(1)
		c.requireWarm(1, keys)
	})
}

func TestCacheWarmsUpFromAnotherRegionBesideColdSibling(t *testing.T) {
	runWithCluster(t, "", 3, func(t *testing.T, c *testCluster) {
		keys := c.writeHotKeys("1")
		c.readEachKey(0, keys)
		c.changePlacement(func(caches []topology.Node) { caches[1].Region, caches[2].Region = "r2", "r2" })
		for _, builder := range c.builders {
			builder.replyDelay.Store(int64(fillTimeout / 4))
		}
		c.restartCache(1)
		time.Sleep(settleDelay / 2)
		c.readEachKey(1, []string{"price:1", "price:2", "price:3", "price:4"})
		require.Equal(t, stateWarming, c.getServingState(1))
		c.restartCache(2)
		c.requireWarm(2, keys)
	})
}

func (c *testCluster) changePlacement(change func(caches []topology.Node)) {
	c.Placement = c.Placement.Clone()
	change(c.Placement.Nodes[len(c.Placement.Nodes)-len(c.caches):])
	for _, cache := range c.caches {
		cache.env.Topology.Store(c.Placement)
	}
}

func TestCachesWarmUpNewSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, "", keyspace.AllSlots.GetPart(0, 2), keyspace.AllSlots.GetPart(1, 2))
		keys := c.writeHotKeys("1")
		c.readEachKey(0, keys)
		c.changePlacement(func(caches []topology.Node) {
			caches[0].Slots.End, caches[1].Slots.Start = keyspace.SlotCount/4, keyspace.SlotCount/4
		})
		c.requireWarm(0, keys)
		c.requireWarm(1, keys)
	})
}

func TestCacheWarmsUpAfterGap(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		keys := c.writeHotKeys("1")
		c.readEachKey(0, keys)
		generation := c.getBaseDataset(0).rows.LoadState().Generation
		for _, isSkipping := range []bool{true, false} {
			for _, replica := range c.replicas {
				replica.skipsLog.Store(isSkipping)
			}
			c.writeHotKeys(fmt.Sprint(isSkipping))
			time.Sleep(2 * time.Second)
		}
		require.Greater(t, c.getBaseDataset(0).rows.LoadState().Generation, generation)
		c.requireWarm(0, keys)
	})
}

func TestWarmupContinuesPastFullReplies(t *testing.T) {
	runWithCluster(t, "", 2, func(_ *testing.T, c *testCluster) {
		keys := c.writeHotKeys(strings.Repeat("v", 50_000))
		c.readEachKey(0, keys)
		c.restartCache(1)
		c.requireWarm(1, keys)
	})
}

func TestChangeOfMaxMemoryKeepsEntries(t *testing.T) {
	runWithCluster(t, "cache: {max_memory: 1MiB}\n", 1, func(t *testing.T, c *testCluster) {
		c.completePartitions()
		keys := append(c.writeHotKeys("1"), "card:{s1}:99")
		c.readEachKey(0, keys)
		readCount := c.countUpstreamReads()
		setMaxMemory := func(size string) {
			c.caches[0].env.Config.Store(parseConfig(t, "cache: {max_memory: "+size+"}\n"))
			c.writeHotKeys(size)
		}
		for _, size := range []string{"512MiB", "1GiB", "512KiB", "64MiB"} {
			setMaxMemory(size)
			c.readEachKey(0, keys)
			require.Equal(t, readCount, c.countUpstreamReads(), size)
		}
		// The limit of a value has grown too.
		largeKeys := c.writeHotKeys(strings.Repeat("v", 100_000))
		c.readEachKey(0, largeKeys)
		c.requireWarm(0, largeKeys)
		c.caches[0].env.Config.Store(parseConfig(t, "cache: {max_memory: 64KiB}\n"))
		time.Sleep(settleDelay)
		require.LessOrEqual(t, c.caches[0].layout.Load().store.GetStatistics().ResidentBytes, int64(64<<10))
		c.readEachKey(0, keys)
	})
}

func TestReadsShareFewFillsDuringWarmup(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		keys := c.writeHotKeys("1")
		for range 4 {
			c.readEachKey(0, keys)
		}
		time.Sleep(minCheckpointInterval)
		for _, replica := range c.replicas {
			replica.replyDelay.Store(int64(fillTimeout / 2))
		}
		c.restartCache(0)
		time.Sleep(settleDelay / 2)
		var readers sync.WaitGroup
		for id := range 100 {
			time.Sleep(2 * maxBatchDelay)
			readers.Go(func() { c.requireFresh(0, fmt.Sprint("order:", id), 0) })
		}
		readers.Wait()
		require.InDelta(t, maxWarmingFills, testutil.ToFloat64(c.caches[0].metrics.fetchedKeys[fetchFill]), 1)
	})
}

func TestPostponedReadEndsWhenItsPartitionIsComplete(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		const replyDelay = fillTimeout / 2
		c.completePartitions()
		keys := c.writeHotKeys("1")
		for range 4 {
			c.readEachKey(0, keys)
		}
		time.Sleep(minCheckpointInterval)
		for _, replica := range c.replicas {
			replica.replyDelay.Store(int64(replyDelay))
		}
		c.restartCache(0)
		time.Sleep(settleDelay / 2)
		var readers sync.WaitGroup
		for id := range 300 {
			time.Sleep(maxBatchDelay / 2)
			readers.Go(func() { c.requireFresh(0, fmt.Sprint("order:absent", id), 0) })
		}
		state := c.caches[0].env.Admission.GetState()
		require.True(t, state.IsWarming)
		require.Greater(t, state.QueueDelay, 100*time.Millisecond)
		startedAt := time.Now()
		require.True(t, c.requireFresh(0, "price:{s1}:99", 0).Found)
		require.Less(t, time.Since(startedAt), replyDelay)
		readers.Wait()
		c.requireWarm(0, keys)
		require.Zero(t, c.caches[0].env.Admission.GetState())
	})
}

func TestWarmupLoadsManyPartitionsAtOnceFromTwoReplicas(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		partitions := make([]rowcache.PartitionInfo, maxLoadReplicas*maxWarmupLoadCount)
		for i := range partitions {
			partitions[i] = rowcache.PartitionInfo{Prefix: fmt.Sprintf("price:{s%d}", i), ByteCount: 8 << 10}
		}
		c.writeHotKeys("1")
		for _, replica := range c.replicas {
			replica.replyDelay.Store(int64(settleDelay))
		}
		startedAt := time.Now()
		require.Equal(t, len(partitions), c.getBaseDataset(0).loadPartitions(t.Context(), partitions, nil))
		require.Less(t, time.Since(startedAt), 2*settleDelay)
	})
}
