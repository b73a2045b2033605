package cache

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

func buildBatch(floor freshness.CommitIndex, keys ...string) *lookup.Batch {
	batch := &lookup.Batch{}
	for _, key := range keys {
		batch.AddKey([]byte(key), floor)
	}
	return batch
}

func TestBusyKeysOfLaggingShardsAreReadAtOneAsOf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, withoutBypass, keyspace.AllSlots.GetPart(0, 2), keyspace.AllSlots.GetPart(1, 2))
		// Each cache follows another replica.
		c.replicas[1].lag.Store(int64(30 * time.Millisecond))
		var workers sync.WaitGroup
		defer workers.Wait()
		workers.Go(func() {
			for value := range 3000 {
				var writes []string
				for i := range 10 {
					writes = append(writes, fmt.Sprint("price:", i), fmt.Sprint(value))
				}
				c.model.commitWrite(writes...)
				time.Sleep(time.Millisecond)
			}
		})
		for round := range 40 {
			time.Sleep(20 * time.Millisecond)
			batch := &lookup.Batch{RequestHeader: lookup.RequestHeader{Scope: lookup.ScopeBatch}}
			for i := range 10 {
				batch.AddKey(fmt.Append(nil, []string{"price:", "card:", "label:"}[i*round%3], i), 0)
			}
			for _, actual := range c.readBatch(round%2, batch) {
				require.Equal(t, freshness.StatusFresh, actual.status, actual.Reason)
				require.Equal(t, batch.Items[0].AsOf, actual.AsOf)
				require.Less(t, actual.latency, 60*time.Millisecond)
			}
		}
		require.Greater(t, testutil.ToFloat64(c.caches[0].metrics.repeatedSnapshots), 10.0)
		require.Zero(t, c.source.keyCount.Load())
	})
}

func TestPinnedReadReturnsTheReplacedVersion(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.requireFresh(0, "price:a", c.model.commitWrite("price:a", "1"))
		time.Sleep(5 * time.Second)
		batch := buildBatch(c.model.commitWrite("price:b", "1"), "price:a")
		c.requireFresh(0, "price:a", c.model.commitWrite("price:a", "2"))
		batch.IsPinned = true
		require.Equal(t, "1", string(c.readBatch(0, batch)[0].Value))
	})
}

func TestRequestsOfOneBatchShareNoFloor(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		batch := buildBatch(1<<40, "price:a")
		batch.EndRequest()
		batch.AddKey([]byte("price:b"), 0)
		outcomes := c.readBatch(0, batch)
		require.Equal(t, lookup.CodeInvalidFloor, outcomes[0].Code)
		require.Equal(t, freshness.StatusFresh, outcomes[1].status)
	})
}

// Hits take no lock, so they can see a part of a segment. Virtual time and the simulation rarely interleave them so.
func TestHitsDuringSegmentSeeWholeTransactions(t *testing.T) {
	s, keys := newFillScript(t), make([]string, 40)
	for i := range keys {
		keys[i] = fmt.Sprint([]string{"price:", "stock:"}[i%2], i/2)
		s.key = []byte(keys[i])
		s.beginFill()
		s.completeFill("10", 10, 10)
	}
	var isDone atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	defer isDone.Store(true)
	writer.Go(func() {
		for index := freshness.CommitIndex(11); !isDone.Load(); index++ {
			var changes change.Batch
			for _, key := range keys {
				changes = changes.AppendSet(index, []byte(key), fmt.Append(nil, index))
			}
			assert.NoError(t, s.rows.ApplySegment(change.Segment{From: index - 1, Through: index, Changes: changes}))
			s.publishPosition()
			s.rows.TrimWindow(index)
		}
	})
	for range 50_000 {
		batch := buildBatch(0, keys[0], keys[len(keys)-1], "card:10", keys[2])
		batch.Scope = lookup.ScopeBatch
		if !s.cache.ReadResident(batch) {
			continue
		}
		for _, item := range batch.Items {
			if item.State == lookup.StateAnswered && (item.Version != item.AsOf || item.AsOf != batch.Items[0].AsOf) {
				t.Fatalf("key=%s version=%d as_of=%d, expected %d", item.Key, item.Version, item.AsOf, batch.Items[0].AsOf)
			}
		}
	}
}
