package forwarding

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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

func TestBacklogSurvivesFailoverUnlessItsCacheWasPaused(t *testing.T) {
	for _, wasPaused := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, database := startRecordedFleet(t, 0)
			request := c.newSet(0, "price:a", "old", &fakeConnection{hasBacklog: true})
			database.leadership.Store(Leadership{})
			time.Sleep(time.Millisecond)
			time.AfterFunc(700*time.Millisecond, func() { database.leadership.Store(Leadership{IsLeader: true, Term: 2}) })
			if wasPaused {
				// An idle Forwarder takes at most one step in this time, so it has a gap of over stallMargin.
				time.Sleep(600 * time.Millisecond)
			}
			<-submitRequest(c.forwarders[0].NewSequence(), request)
			require.Equal(t, wasPaused, len(database.listValues()) == 0, "wasPaused=%v", wasPaused)
		})
	}
}
