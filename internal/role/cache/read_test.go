package cache

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const settleDelay = 200 * time.Millisecond

// runWithCluster runs test on virtual time, with cacheCount caches in one group.
func runWithCluster(t *testing.T, settings string, cacheCount int, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		cacheSlots := make([]keyspace.SlotRange, cacheCount)
		for i := range cacheSlots {
			cacheSlots[i] = keyspace.AllSlots
		}
		test(t, startCluster(t, settings, cacheSlots...))
	})
}

func TestConcurrentMissesShareOneFillThatTheStreamRenews(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.replicas[0].replyDelay.Store(int64(time.Millisecond))
		var readers sync.WaitGroup
		for range 50 {
			readers.Go(func() { c.readKey(0, "price:a", 0) })
		}
		readers.Wait()
		for _, expected := range []string{"1", strings.Repeat("2", 500), "", "3"} {
			c.model.commitWrite("price:a", expected)
			time.Sleep(time.Second)
			require.Equal(t, expected, string(c.requireFresh(0, "price:a", 0).Value))
		}
		require.EqualValues(t, 1, c.countReplicaReads())
		require.Equal(t, lookup.StateInvalid, c.readKey(0, "unknown:a", 0).State)
		require.Equal(t, lookup.StateInvalid, c.readKey(0, "price:"+strings.Repeat("k", keyspace.MaxKeyBytes), 0).State)
	})
}

func TestFloorsCauseNoEscalation(t *testing.T) {
	runWithCluster(t, "", 2, func(t *testing.T, c *testCluster) {
		setLag(c.replicas, 80*time.Millisecond)
		c.sourceLog.lag.Store(int64(60 * time.Millisecond))
		for i := range 30 {
			index := c.model.commitWrite(fmt.Sprint("price:", i%5), fmt.Sprint(i))
			price := c.requireFresh(i%2, fmt.Sprint("price:", i%5), index)
			c.requireFresh((i+1)%2, fmt.Sprint("card:", i%5), price.AsOf)
		}
		require.Zero(t, c.source.keyCount.Load())
	})
}

func TestStalledReplicaCostsOneHedge(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.requireFresh(0, "order:resident", 0)
		c.replicas[0].lag.Store(int64(time.Hour))
		c.replicas[0].replyDelay.Store(int64(time.Hour))
		require.LessOrEqual(t, c.requireFresh(0, "order:resident", c.model.commitWrite("order:resident", "1")).latency, 50*time.Millisecond)
		require.LessOrEqual(t, c.requireFresh(0, "order:missing", 0).latency, hedgeDelay+time.Millisecond)
		require.Zero(t, c.source.keyCount.Load())
	})
}

func TestSourceOutageAppliesPolicyAndRecoversWithoutRefill(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		keys := []string{"order:a", "strict:a", "stock:a", "card:a"}
		for _, key := range keys {
			c.requireFresh(0, key, 0)
		}
		c.model.setDown(true)
		c.source.hasTokens.Store(false)
		time.Sleep(10 * time.Second)
		readCount := c.countReplicaReads()
		for _, key := range []string{"order:a", "order:missing", "strict:a", "card:a"} {
			refused := c.readKey(0, key, 0)
			require.Equal(t, lookup.StateRefused, refused.State, key)
			require.Regexp(t, `^freshness budget exceeded: path=\w+ age=10\.\d+s budget=\ds .*: no \w+`, refused.Reason)
			require.Zero(t, refused.latency)
		}
		require.Equal(t, freshness.StatusDegraded, c.readKey(0, "stock:a", 0).status)
		strict := &lookup.Batch{
			RequestHeader: lookup.RequestHeader{RequiresFresh: true}, Items: []lookup.Item{{Key: []byte("stock:a")}},
		}
		require.Equal(t, lookup.StateRefused, c.readBatch(0, strict)[0].State)
		require.Equal(t, readCount, c.countReplicaReads())
		require.Equal(t, freshness.StatusDegraded, c.readKey(0, "stock:missing", 0).status)

		time.Sleep(25 * time.Second)
		require.Contains(t, c.readKey(0, "stock:a", 0).Reason, "max_stale=30s")
		readCount = c.countReplicaReads()
		c.model.setDown(false)
		time.Sleep(settleDelay)
		for _, key := range keys {
			c.requireFresh(0, key, 0)
		}
		require.Equal(t, readCount, c.countReplicaReads())
	})
}

func TestEscalationIsCachedForTheBudget(t *testing.T) {
	runWithCluster(t, withoutBypass, 3, func(t *testing.T, c *testCluster) {
		setLag(c.replicas, 8*time.Second)
		time.Sleep(5 * time.Second)
		c.model.commitWrite("order:a", "1")
		for round := range 2 {
			for range 9 {
				require.Equal(t, "1", string(c.requireFresh(0, "order:a", 0).Value))
			}
			require.EqualValues(t, round+1, c.source.keyCount.Load())
			time.Sleep(2 * time.Second)
		}
		require.Equal(t, lookup.StateRefused, c.readKey(0, "strict:a", 0).State)
		require.Equal(t, freshness.StatusDegraded, c.readKey(0, "stock:a", 0).status)
		require.EqualValues(t, 2, c.source.keyCount.Load())
		c.requireFresh(0, "stock:a", c.model.commitWrite("stock:a", "1"))

		c.source.hasTokens.Store(false)
		for i := range 3 {
			refused := c.readKey(i, "order:b", c.model.commitWrite("order:b", "1"))
			require.Regexp(t, `^session floor not reached: path=order_status [^:]* floor=\d+: no token is left$`, refused.Reason)
			require.Zero(t, refused.latency)
		}
	})
}

func TestTightenedBudgetAndReserveEscalate(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		setLag(c.replicas, 1700*time.Millisecond)
		time.Sleep(3 * time.Second)
		for i, batch := range []*lookup.Batch{{}, {RequestHeader: lookup.RequestHeader{Reserve: 400 * time.Millisecond}}, {RequestHeader: lookup.RequestHeader{Budget: time.Second}}} {
			batch.AddKey(fmt.Append(nil, "order:", i), 0)
			require.Equal(t, freshness.StatusFresh, c.readBatch(0, batch)[0].status)
			require.EqualValues(t, i, c.source.keyCount.Load())
		}
	})
}

func TestKeysOfOtherShardsAreForwarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, "", keyspace.AllSlots.GetPart(0, 2), keyspace.AllSlots.GetPart(1, 2))
		batch := &lookup.Batch{}
		for i := range 3000 {
			batch.AddKey(fmt.Append(nil, "order:", i), c.model.commitWrite(fmt.Sprint("order:", i), "1"))
		}
		for _, actual := range c.readBatch(0, batch) {
			require.Equal(t, freshness.StatusFresh, actual.status, actual.Reason)
		}
		require.InDelta(t, 1500, c.caches[1].GetStatus().Details["entry_count"], 150)
		foreign := &lookup.Batch{
			RequestHeader: lookup.RequestHeader{IsForwarded: true}, Items: []lookup.Item{{Key: []byte("order:{a}")}},
		}
		require.Contains(t, c.readBatch(0, foreign)[0].Reason, "slot=15495")
	})
}

func TestLargeValuesAreServedUpToTheReadLimit(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.requireFresh(0, "order:huge", c.model.commitWrite("order:huge", strings.Repeat("v", keyspace.MaxValueBytes)))
		c.requireFresh(0, "order:large", c.model.commitWrite("order:large", strings.Repeat("v", 1<<20)))
		batch := &lookup.Batch{}
		for range 100 {
			batch.AddKey([]byte("order:large"), 0)
		}
		for i, actual := range c.readBatch(0, batch) {
			require.Equal(t, i < keyspace.MaxReadBytes>>20, actual.status == freshness.StatusFresh, "item=%d", i)
		}
	})
}

func TestChangedMemoryLimitAndPathsTakeEffect(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.requireFresh(0, "order:a", 0)
		next := parseConfig(t, "  extra: {tables: [extra], budget: 1s, policy: refuse}\ncache: {max_memory: 1MiB}\n")
		c.caches[0].env.Config.Store(next)
		c.model.commitWrite("order:a", "1")
		time.Sleep(settleDelay)
		require.Equal(t, "1", string(c.requireFresh(0, "order:a", 0).Value))
		require.Equal(t, time.Second, c.requireFresh(0, "extra:a", 0).Limits.Budget)
	})
}

func TestLoosePathsEvictNothingDuringOutage(t *testing.T) {
	runWithCluster(t, "cache: {max_memory: 64KiB}\n", 1, func(t *testing.T, c *testCluster) {
		for i := range 2000 {
			c.requireFresh(0, fmt.Sprint("order:", i), 0)
		}
		c.model.setDown(true)
		time.Sleep(4 * time.Second)
		readCount := c.countReplicaReads()
		for i := range 2000 {
			require.Equal(t, freshness.StatusDegraded, c.readKey(0, fmt.Sprint("stock:", i), 0).status)
		}
		c.model.setDown(false)
		time.Sleep(settleDelay)
		for i := range 50 {
			c.requireFresh(0, fmt.Sprint("order:", 1999-i), 0)
		}
		require.Equal(t, readCount+2000, c.countReplicaReads())
	})
}

func TestOutageRefusesWithoutPendingRead(t *testing.T) {
	runWithCluster(t, "", 2, func(t *testing.T, c *testCluster) {
		c.requireFresh(0, "order:resident", 0)
		c.model.setDown(true)
		time.Sleep(6 * time.Second)
		for _, key := range []string{"order:resident", "order:{a}", "price:missing", "card:missing"} {
			batch := &lookup.Batch{Items: []lookup.Item{{Key: []byte(key)}}}
			require.True(t, c.caches[0].ReadResident(batch), key)
			require.Contains(t, batch.Items[0].Reason, "no source member")
		}
	})
}
