package forwarding

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

// The write waits in the client's backlog until the stall has ended, while its cache keeps sending others.
func TestStallOfSourceCountsThroughGateway(t *testing.T) {
	const stallDuration = 380 * time.Millisecond
	for gatewayCount := range 2 {
		for _, stallsLog := range []bool{false, true} {
			t.Run(fmt.Sprint("gatewayCount=", gatewayCount, " stallsLog=", stallsLog), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c, database := startRecordedFleet(t, gatewayCount)
					c.requireSet(t, 0, "first")
					if stallsLog {
						database.logDelay.Store(int64(stallDuration))
					} else {
						c.hosts["source"].SetPaused(true)
					}
					submitRequest(c.forwarders[0].NewSequence(), c.newSet(0, "price:b", "earlier", &fakeConnection{}))
					abandoned := c.newSet(0, "price:a", "old", &fakeConnection{hasBacklog: true})
					time.Sleep(stallDuration)
					database.logDelay.Store(0)
					c.hosts["source"].SetPaused(false)
					c.requireSet(t, 1, "new")
					<-submitRequest(c.forwarders[0].NewSequence(), abandoned)
					require.NotContains(t, database.listValues(), "old")
				})
			})
		}
	}
}

// The cache has no leader for 700 ms. The previous one has failed at once, or has worked for other caches until then.
func TestBacklogSurvivesFailoverUnlessPreviousLeaderOutlastedIt(t *testing.T) {
	for workDuration, expected := range map[time.Duration][]string{50 * time.Millisecond: {"old"}, 600 * time.Millisecond: {}} {
		synctest.Test(t, func(t *testing.T) {
			c, database := startRecordedFleet(t, 0)
			request, inheritedAt := c.newSet(0, "price:a", "old", &fakeConnection{hasBacklog: true}), database.clock.Now().Add(workDuration)
			database.leadership.Store(Leadership{})
			time.Sleep(time.Millisecond)
			time.AfterFunc(700*time.Millisecond, func() { database.leadership.Store(Leadership{IsLeader: true, Term: 2, InheritedAt: inheritedAt}) })
			<-submitRequest(c.forwarders[0].NewSequence(), request)
			require.Equal(t, expected, database.listValues(), "workDuration=%v", workDuration)
		})
	}
}

// The challenges of the first attempts are lost in the paused gateway.
func TestHotKeySurvivesPausedGateway(t *testing.T) {
	for _, gateway := range []string{"gateway-0", "gateway-1"} {
		synctest.Test(t, func(t *testing.T) {
			c, _ := startRecordedFleet(t, 2)
			c.network.SetLinks(slices.Collect(maps.Keys(c.hosts)), func(from, to string) (link simnet.Link) {
				// Each of two caches prefers another gateway.
				if from == "cache-0" && to == "gateway-1" || from == "cache-1" && to == "gateway-0" {
					link.Delay = latencyMargin + 10*time.Millisecond
				} else if from == "source" {
					link.Delay = 20 * time.Millisecond
				}
				return link
			})
			time.Sleep(5 * time.Second)
			time.AfterFunc(500*time.Millisecond, func() { c.hosts[gateway].SetPaused(true) })
			defer c.hosts[gateway].SetPaused(false)
			var writers sync.WaitGroup
			for i := range 300 {
				writers.Go(func() {
					startedAt := time.Now()
					assert.Equal(t, commit.OutcomeCommitted, (<-c.submitSet(i%2, fmt.Sprint(i), &fakeConnection{})).Outcome)
					assert.Less(t, time.Since(startedAt), confirmationTimeout)
				})
				time.Sleep(5 * time.Millisecond)
			}
			writers.Wait()
		})
	}
}

// The client's timeout runs from its first write. The last one waits for less than stallMargin of the stall.
func TestLateWriteOfStalledPipelineIsWithdrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, database := startRecordedFleet(t, 0)
		sequence, connection := c.forwarders[0].NewSequence(), &fakeConnection{hasBacklog: true}
		c.hosts["source"].SetPaused(true)
		submitRequest(sequence, c.newSet(0, "price:b", "first", connection))
		time.Sleep(700 * time.Millisecond)
		abandoned := c.newSet(0, "price:a", "old", connection)
		time.Sleep(100 * time.Millisecond)
		later := c.submitSet(0, "new", &fakeConnection{})
		time.Sleep(time.Millisecond)
		result := submitRequest(sequence, abandoned)
		c.hosts["source"].SetPaused(false)
		require.Equal(t, commit.OutcomeCommitted, (<-later).Outcome)
		<-result
		require.NotContains(t, database.listValues(), "old")
	})
}

func TestConfirmationStatesTimeoutOfFirstStall(t *testing.T) {
	f := &Forwarder{stalls: newStallDetector(0)}
	for _, progressAt := range []time.Duration{time.Second, 2 * time.Second} {
		f.stalls.recordRoute(route{link: &link{receivedAt: clock.Time(progressAt)}}, clock.Time(progressAt))
	}
	batch := &pendingBatch{submissions: []submission{{connection: &fakeConnection{hasBacklog: true}}}}
	batch.Requests = codec.AppendBytes(nil, "")
	encodedClients := f.encodeClosedClients(batch, clock.Time(2*time.Second))
	clients := decodeClosedClients(&attempt{Batch: Batch{Requests: codec.AppendBytes(nil, encodedClients)}})
	require.Equal(t, clock.Time(subtractDrift(stallMargin)), clients[0].abandonedAfter)
}
