package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/testing/simnet"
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

func TestFloorBeyondEveryReplicaCausesNoFill(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		c.source.hasTokens.Store(false)
		setLag(c.replicas, time.Minute)
		time.Sleep(time.Second)
		require.Equal(t, lookup.CodeFloorNotReached, c.readKey(0, "price:missing", c.model.commitWrite("price:a", "1")).Code)
		require.Zero(t, c.countReplicaReads())
	})
}

func TestLaggingStreamIsAwaitedOnlyForNearFloor(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		c.source.hasTokens.Store(false)
		setLag(c.replicas, 3*time.Second)
		var latest freshness.CommitIndex
		for range 400 {
			time.Sleep(10 * time.Millisecond)
			latest = c.model.commitWrite("price:a", "1")
		}
		refused := c.readKey(0, "price:a", latest)
		require.Equal(t, lookup.CodeFloorNotReached, refused.Code)
		require.Zero(t, refused.latency)
		require.Positive(t, c.requireFresh(0, "price:a",
			c.caches[0].layout.Load().getBaseDataset().rows.Tracker.Load().Position+10).latency)
	})
}

func TestImpossibleFloorIsRefusedWithoutEscalation(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		for _, key := range []string{"order:a", "stock:a", "card:a", "label:a", "copy:a"} {
			refused := c.readKey(0, key, 1<<40)
			require.Equal(t, lookup.CodeInvalidFloor, refused.Code, refused.Reason)
			require.Less(t, refused.latency, 250*time.Millisecond)
		}
		require.Zero(t, c.source.keyCount.Load()+c.countReplicaReads())
	})
}

func TestFloorWaitsThroughFailoverButNotThroughOutage(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.model.setDown(true)
		time.Sleep(tickInterval)
		time.AfterFunc(1200*time.Millisecond, func() { c.model.setDown(false) })
		require.Less(t, c.requireFresh(0, "order:a", c.model.commitWrite("order:a", "1")).latency, 1250*time.Millisecond)

		c.model.setDown(true)
		time.Sleep(3 * time.Second)
		refused := c.readKey(0, "order:a", c.model.commitWrite("order:a", "2"))
		require.Equal(t, lookup.CodeFloorNotReached, refused.Code)
		require.Zero(t, refused.latency)
	})
}

func TestUnreachableFloorWaitsOnlyAtOnset(t *testing.T) {
	for _, key := range []string{"order:a", "stock:a", "card:a", "copy:a"} {
		runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
			c.requireFresh(0, key, 0)
			c.model.setDown(true)
			c.source.isCutOff.Store(true)
			time.Sleep(tickInterval)
			floor := c.model.commitWrite("order:b", "1")
			first, second := c.readInPipeline(key, floor, 0), c.readInPipeline(key, floor, 0)
			require.Equal(t, lookup.CodeFloorNotReached, first.Code, first.Reason)
			require.Less(t, first.latency, 500*time.Millisecond)
			require.Equal(t, lookup.CodeFloorNotReached, second.Code, second.Reason)
			require.Zero(t, second.latency)
			third := c.readInPipeline(key, floor, 3*time.Millisecond)
			require.Equal(t, lookup.CodeFloorNotReached, third.Code, third.Reason)
			require.LessOrEqual(t, third.latency, 3*time.Millisecond)

			time.Sleep(lookup.MaxDuration)
			require.Zero(t, c.readKey(0, key, floor).latency)
		})
	}
}

// readInPipeline has the next request arrive after delay.
func (c *testCluster) readInPipeline(key string, floor freshness.CommitIndex, delay time.Duration) outcome {
	nextRequest := make(chan struct{})
	batch := &lookup.Batch{NextRequest: nextRequest}
	batch.BlocksReplies = delay == 0
	batch.AddKey([]byte(key), floor)
	time.AfterFunc(delay, func() { close(nextRequest) })
	return c.readBatch(0, batch)[0]
}

func TestFloorOutlastsShortStallUnlessItBlocksReplies(t *testing.T) {
	for _, key := range []string{"order:a", "stock:a", "card:a", "copy:a"} {
		runWithCluster(t, "", 1, func(_ *testing.T, c *testCluster) {
			c.requireFresh(0, key, 0)
			c.model.setDown(true)
			c.source.isCutOff.Store(true)
			time.Sleep(tickInterval)
			time.AfterFunc(600*time.Millisecond, func() { c.model.setDown(false) })
			c.requireFresh(0, key, c.model.commitWrite("order:b", "1"))
		})
	}
}

func TestPipelinedFloorOutlastsShortStallOfAnotherShard(t *testing.T) {
	for _, isStallShared := range []bool{false, true} {
		runWithTwoShards(t, func(t *testing.T, c *testCluster) {
			const key = "order:{a}"
			hostNames := []string{"receiver", "owner"}
			require.True(t, c.caches[1].layout.Load().holdsKey([]byte(key)))
			for i, name := range hostNames {
				c.restartCacheWith(i, func(env *environment.Environment) { env.Endpoint.Network = c.Network.NewHost(name) })
			}
			time.Sleep(time.Second)
			c.requireFresh(0, key, 0)
			setStalled := func(isStalled bool) {
				c.source.isCutOff.Store(isStalled)
				c.Network.SetLinks(append(hostNames, "dialer"), func(from, to string) simnet.Link {
					return simnet.Link{IsCut: isStalled && from == "dialer" && (to == "owner" || to == "receiver" && isStallShared)}
				})
			}
			setStalled(true)
			defer time.AfterFunc(600*time.Millisecond, func() { setStalled(false) }).Stop()
			actual := c.readInPipeline(key, c.model.commitWrite(key, "1"), 0)
			if isStallShared {
				require.Equal(t, lookup.CodeFloorNotReached, actual.Code, actual.Reason)
				require.Less(t, actual.latency, 500*time.Millisecond)
			} else {
				require.Equal(t, freshness.StatusFresh, actual.status, actual.Reason)
			}
		})
	}
}

func TestEscalatedAbsenceDoesNotRaiseTheFloor(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		setLag(c.replicas, 2*time.Second)
		time.Sleep(3 * time.Second)
		floor := c.model.commitWrite("stock:own", "1")
		c.model.commitWrite("order:unrelated", "1")
		require.Equal(t, floor, c.requireFresh(0, "stock:absent", floor).AsOf)
		require.EqualValues(t, 1, c.source.keyCount.Load())
	})
}
