package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/replication/escalation"
)

func TestFetchForFloorDoesNotRaiseOtherFloors(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		c.requireFresh(0, "price:a", 0)
		setLag(c.replicas, time.Minute)
		time.Sleep(time.Second)
		index := c.model.commitWrite("price:a", "1")
		require.Equal(t, index, c.requireFresh(0, "price:a", index).Version)
		require.Less(t, c.requireFresh(0, "price:a", 0).AsOf, index)
	})
}

func TestFloorWaitsOnlyForRecoveringSource(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.requireFresh(0, "order:resident", 0)
		c.model.setDown(true)
		c.source.hasTokens.Store(false)
		c.source.health.Store(int32(escalation.HealthUnreachable))
		time.Sleep(10 * time.Second)
		index := c.model.commitWrite("order:resident", "1")
		refused := c.readKey(0, "order:resident", index)
		require.Equal(t, lookup.StateRefused, refused.State)
		require.Zero(t, refused.latency)

		c.source.health.Store(int32(escalation.HealthRecovering))
		time.Sleep(2 * monitorInterval)
		time.AfterFunc(300*time.Millisecond, func() { c.model.setDown(false) })
		batch := &lookup.Batch{}
		batch.AddKey([]byte("order:resident"), index)
		batch.AddKey([]byte("order:missing"), index)
		for _, actual := range c.readBatch(0, batch) {
			require.Equal(t, lookup.StateAnswered, actual.State, actual.Reason)
			require.Less(t, actual.latency, 350*time.Millisecond)
		}
	})
}

func TestRefillBehindWindowNeedsOnlyTheStreamsPosition(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.source.hasTokens.Store(false)
		c.replicas[0].lag.Store(int64(8 * time.Second))
		c.replicas[1].lag.Store(int64(8 * time.Second))
		time.Sleep(10 * time.Second)
		floor := c.model.commitWrite("order:other", "1")
		time.Sleep(settleDelay)
		for _, replica := range c.replicas {
			replica.refusalCount.Store(1)
		}
		require.False(t, c.requireFresh(0, "order:missing", floor).Found)
	})
}

func TestHashesRaiseNoFloorWhileStreamIsWithinBudget(t *testing.T) {
	runWithCluster(t, "escalation: {bypass_form: hashes}\n", 1, func(t *testing.T, c *testCluster) {
		setLag(c.replicas, 3*time.Second)
		time.Sleep(4 * time.Second)
		index := c.model.commitWrite("price:changed", "1")
		time.Sleep(settleDelay)
		c.requireFresh(0, "price:unchanged", index)
		require.Zero(t, c.source.keyCount.Load())
		require.Equal(t, index, c.requireFresh(0, "price:changed", index).Version)
		for _, key := range []string{"price:changed", "price:unchanged"} {
			require.Less(t, c.requireFresh(0, key, 0).AsOf, index)
		}
	})
}

func TestFloorBeyondEveryReplicaCausesNoFill(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		c.source.hasTokens.Store(false)
		setLag(c.replicas, time.Minute)
		time.Sleep(time.Second)
		require.True(t, c.readKey(0, "price:missing", c.model.commitWrite("price:a", "1")).Code == lookup.CodeNoToken)
		require.Zero(t, c.countReplicaReads())
	})
}

func TestRefillStartsWithReplicaThatHasTheFloor(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		c.replicas[0].lag.Store(int64(time.Minute))
		time.Sleep(2 * tickInterval)
		batch := &lookup.Batch{}
		batch.AddKey([]byte("price:a"), c.model.commitWrite("price:a", "1"))
		time.Sleep(2 * tickInterval)
		setLag(c.replicas, time.Minute)
		time.Sleep(time.Second)
		base := c.caches[0].layout.Load().getBaseDataset()
		require.Contains(t, base.orderPeers(true)[0].Address, "replica-0")
		require.Contains(t, base.orderRefillPeers(batch)[0].Address, "replica-1")
	})
}
