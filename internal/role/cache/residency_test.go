package cache

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

func TestEntriesOfEndedGenerationDoNotCountTowardsTheReadLimit(t *testing.T) {
	runWithTwoShards(t, func(t *testing.T, c *testCluster) {
		c.requireFresh(1, "order:{a}", c.model.commitWrite("order:{a}", strings.Repeat("v", 1<<20)))
		swapped := c.Placement.Clone()
		first, second := &swapped.Nodes[len(swapped.Nodes)-2], &swapped.Nodes[len(swapped.Nodes)-1]
		first.Slots, second.Slots = second.Slots, first.Slots
		for _, cache := range c.caches {
			cache.env.Topology.Store(swapped)
		}
		c.model.commitWrite("order:{a}", "1")
		time.Sleep(time.Second)
		batch := buildBatch(0)
		for range keyspace.MaxReadBytes>>20 + 10 {
			batch.AddKey([]byte("order:{a}"), 0)
		}
		for _, actual := range c.readBatch(1, batch) {
			require.Equal(t, freshness.StatusFresh, actual.status, actual.Reason)
		}
	})
}

func TestPathWithUnreachableBudgetDoesNotStopCaching(t *testing.T) {
	runWithCluster(t, "  tight: {tables: [tight], budget: 1ms}\ncache: {max_memory: 64KiB}\n"+withoutBypass, 1, func(t *testing.T, c *testCluster) {
		setLag(c.replicas, 50*time.Millisecond)
		for i := range 2000 {
			c.requireFresh(0, fmt.Sprint("order:", i), 0)
		}
		time.Sleep(time.Second)
		readCount := c.countReplicaReads()
		for range 100 {
			c.requireFresh(0, "price:hot", 0)
		}
		require.Less(t, c.countReplicaReads()-readCount, int64(5))
	})
}

// The first key has only an answer from before the window, which no further fill can improve. The rewind answers
// the second.
func TestPinnedReadNeedsNoFillForRewoundKeys(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		floor := c.model.commitWrite("stock:rewound", "1")
		setLag(c.replicas, time.Minute)
		time.Sleep(settleDelay)
		current := c.caches[0].layout.Load()
		batch := buildBatch(floor, "stock:exhausted", "stock:rewound")
		batch.IsPinned = true
		batch.Items[0].Answer = lookup.Answer{State: lookup.StateAnswered, ValidFrom: 1}
		now := c.model.clock.Now()
		read := &tableRead{parent: &pendingRead{pendingRequest: pendingRequest{cache: c.caches[0], layout: current, batch: batch, startedAt: now, deadline: now.Add(time.Second)}}}
		for i := range batch.Items {
			read.tasks = append(read.tasks, keyTask{read: read, item: &batch.Items[i], hash: entrytable.ComputeHash(batch.Items[i].Key), isExhausted: i == 0})
		}
		current.store.Lock()
		defer current.store.Unlock()
		read.load(current, current.findTableRoute(batch, &batch.Items[0]), batch, now)
		require.False(t, read.observeKeys().needsFill, "a fill that joins no lease is never resumed")
		require.Equal(t, "1", string(batch.Items[1].Value))
	})
}
