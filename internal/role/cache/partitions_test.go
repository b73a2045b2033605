package cache

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/rowcache"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
)

func (c *testCluster) getBaseDataset(cacheIndex int) *dataset {
	return c.caches[cacheIndex].layout.Load().getBaseDataset()
}

// completePartitions writes 100 prices and stock levels of one store, and reads their cards until both are complete.
func (c *testCluster) completePartitions() {
	for id := range 100 {
		c.model.commitWrite(fmt.Sprint("price:{s1}:", id), "1", fmt.Sprint("stock:{s1}:", id), "2")
	}
	for id := 0; len(c.getBaseDataset(0).rows.ListPartitions()) < 2; id++ {
		require.Less(c.T, id, 100)
		time.Sleep(planInterval / 10)
		c.requireFresh(0, fmt.Sprint("card:{s1}:", id), 0)
	}
}

func TestCompletePartitionNeedsNoFill(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.completePartitions()
		readCount := c.countReplicaReads()
		index := c.model.commitWrite("price:{s1}:new", "3", "price:{s1}:99", "")
		require.True(t, c.requireFresh(0, "card:{s1}:new", index).Found)
		require.True(t, c.requireFresh(0, "card:{s1}:98", 0).Found)
		require.Equal(t, index, c.requireFresh(0, "price:{s1}:99", 0).ValidFrom)
		// The delete of another key does not raise the session's floor.
		require.Less(t, c.requireFresh(0, "price:{s1}:absent", 0).ValidFrom, index)
		require.Equal(t, readCount, c.countReplicaReads())
	})
}

func TestEscalatedAnswerIsReusedBesideCompletePartition(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		c.completePartitions()
		setLag(c.replicas, time.Minute)
		c.model.commitWrite("price:{s1}:0", "3")
		time.Sleep(6 * time.Second)
		require.Len(t, c.getBaseDataset(0).rows.ListPartitions(), 2)
		for range 3 {
			require.Equal(t, "3", string(c.requireFresh(0, "price:{s1}:0", 0).Value))
		}
		require.EqualValues(t, 1, c.source.keyCount.Load())
	})
}

func TestPartitionsAreCopiedFromCacheOfTheirSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		otherSlots := keyspace.SlotRange{End: keyspace.ComputeSlot([]byte("{s1}"))}
		c := startCluster(t, "", keyspace.AllSlots, keyspace.AllSlots, otherSlots)
		c.completePartitions()
		for _, replica := range c.replicas {
			replica.replyDelay.Store(int64(2 * transferTimeout))
		}
		partitions, sender := c.getBaseDataset(0).rows.ListPartitions(), []topology.Node{c.caches[0].env.Self}
		require.Equal(t, 2, c.getBaseDataset(1).loadPartitions(t.Context(), partitions, sender))
		require.True(t, c.requireFresh(1, "card:{s1}:99", 0).Found)
		require.Zero(t, c.getBaseDataset(2).loadPartitions(t.Context(), partitions, sender))
	})
}

func TestPartitionsMatchModelUnderFaults(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			maxMemory := []string{"64KiB", "1MiB"}[seed/2%2]
			settings := []string{withoutBypass, ""}[seed%2] + "cache: {max_memory: " + maxMemory + "}\n"
			runWithCluster(t, settings, 2, func(t *testing.T, c *testCluster) {
				run := &faultRun{testCluster: c, deadline: time.Now().Add(10 * time.Second), hasHashTags: true}
				var workers sync.WaitGroup
				for i, work := range []func(*rand.Rand){
					run.injectFaults, run.writeKeys, run.readKeys, run.readKeys, run.readSnapshots, run.copyPartitions,
				} {
					workers.Go(func() { work(rand.New(rand.NewPCG(seed, uint64(i)))) })
				}
				workers.Wait()
				statistics := c.caches[0].layout.Load().store.GetStatistics()
				require.Positive(t, statistics.PartitionCount+statistics.DroppedPartitionCount)
				require.Greater(t, run.freshCount.Load(), int64(200))
			})
		})
	}
}

// copyPartitions loads partitions from the other cache, or else from a replica.
func (r *faultRun) copyPartitions(random *rand.Rand) {
	for ; time.Now().Before(r.deadline); time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond) {
		target, key := random.IntN(2), r.drawKey(random, "order", "price", "stock", "strict")
		info := rowcache.PartitionInfo{Prefix: string(keyspace.GetPartitionPrefix([]byte(key))), ByteCount: 1 << 20}
		sender := r.caches[1-target].env.Self
		r.getBaseDataset(target).loadPartitions(r.T.Context(), []rowcache.PartitionInfo{info}, []topology.Node{sender})
	}
}

func TestOneRefusedTransferGivesTheSizeOfASmallPartition(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		for id := range 100 {
			c.model.commitWrite(fmt.Sprint("price:{s1}:", id), strings.Repeat("1", 1000))
		}
		time.Sleep(settleDelay)
		transfer, err := c.replicas[0].ReadPartition(partition.Request{Prefix: "price:{s1}", MaxBytes: 8 << 10})
		require.NoError(t, err)
		require.Greater(t, transfer.ExcessBytes, 100*1000)
	})
}
