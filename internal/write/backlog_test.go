package write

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
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

func newBackloggedConnection(isClosed bool) *fakeConnection {
	connection := &fakeConnection{hasBacklog: true, probeDelay: 10 * time.Millisecond}
	connection.isClosed.Store(isClosed)
	return connection
}

// The write waits in its cache's socket or on the link, while another connection writes its key.
func TestOvertakenWriteBeforeBacklogCommitsOnlyIfOpen(t *testing.T) {
	for _, delay := range []time.Duration{20 * time.Millisecond, 600 * time.Millisecond} {
		for _, test := range []struct {
			laterCacheIndex int
			delaysLink      bool
		}{{0, false}, {1, false}, {1, true}} {
			for isClosed, expected := range map[bool][]string{false: {"new", "old"}, true: {"new"}} {
				synctest.Test(t, func(t *testing.T) {
					c, database := startRecordedFleet(t, 0)
					submitDelay := delay
					if test.delaysLink {
						c.delayLink("cache-0", "source", delay)
						submitDelay = 0
					}
					request := c.newSet(0, "price:a", "old", newBackloggedConnection(isClosed))
					time.AfterFunc(submitDelay, func() { submitRequest(c.forwarders[0].NewSequence(), request) })
					time.Sleep(delay / 2)
					c.requireSet(t, test.laterCacheIndex, "new")
					time.Sleep(3 * time.Second)
					require.Equal(t, expected, database.listValues(), "delay=%v %+v", delay, test)
				})
			}
		}
	}
}

// A probe reports this connection as open, but its client can have half-closed it in a stall.
func TestStalledWriteBeforeBacklogCountsAsAbandoned(t *testing.T) {
	const delay = 600 * time.Millisecond
	for name, test := range map[string]struct {
		injectFault func(*fleet)
		expected    []string
	}{
		"link stalled":        {func(c *fleet) { c.delayLink("cache-0", "source", delay) }, []string{"new"}},
		"link always as slow": {func(c *fleet) { c.delayMeasuredLink("source", delay) }, []string{"new", "old"}},
		"link stalled earlier": {func(c *fleet) {
			c.delayMeasuredLink("source", delay)
			c.delayMeasuredLink("source", 0)
			c.delayMeasuredLink("source", 100*time.Millisecond)
		}, []string{"new", "old"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, database := startRecordedFleet(t, 0)
				test.injectFault(c)
				c.submitSet(0, "old", &fakeConnection{hasBacklog: true, keepsBacklog: true})
				time.Sleep(50 * time.Millisecond)
				c.requireSet(t, 1, "new")
				time.Sleep(3 * time.Second)
				require.Equal(t, test.expected, database.listValues())
			})
		})
	}
}

// The leader is silent until another one replaces it, which counts every earlier write as overtaken.
func TestLongPipelineSurvivesStallThatEndsInFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, database := startRecordedFleet(t, 0)
		c.hosts["source"].SetPaused(true)
		result := c.submitSet(0, "old", &fakeConnection{hasBacklog: true, keepsBacklog: true})
		time.Sleep(700 * time.Millisecond)
		database.leadership.Store(Leadership{IsLeader: true, Term: 2, InheritedAt: database.clock.Now()})
		c.hosts["source"].SetPaused(false)
		require.Equal(t, commit.OutcomeCommitted, (<-result).Outcome)
	})
}

// The probes outlast the usual reservation, and the key is hot. The later batches of the connection can wait for a reply.
func TestOldestWriteBeforeBacklogNeedsOneProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := startRecordedFleet(t, 0)
		sequence, connection := c.forwarders[0].NewSequence(), &fakeConnection{hasBacklog: true, probeDelay: 4 * reservationMargin}
		template := c.newSet(0, "price:a", "pipelined", connection)
		template.PrecedesBacklog = true
		var results []<-chan commit.Result
		for i := range 100 {
			results = append(results, c.submitSet(1, fmt.Sprint(i), &fakeConnection{}))
			if time.Sleep(5 * time.Millisecond); i < 10 {
				results = append(results, submitRequest(sequence, template))
			}
		}
		for _, result := range results {
			require.Equal(t, commit.OutcomeCommitted, (<-result).Outcome)
		}
		require.EqualValues(t, 1, connection.oldestProbeCount.Load())
	})
}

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
					abandoned := c.newSet(0, "price:a", "old", newBackloggedConnection(true))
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
func TestBacklogSurvivesFailoverUnlessClosed(t *testing.T) {
	for _, workDuration := range []time.Duration{50 * time.Millisecond, 600 * time.Millisecond} {
		for isClosed, expected := range map[bool][]string{false: {"old"}, true: {}} {
			synctest.Test(t, func(t *testing.T) {
				c, database := startRecordedFleet(t, 0)
				request, inheritedAt := c.newSet(0, "price:a", "old", newBackloggedConnection(isClosed)), database.clock.Now().Add(workDuration)
				database.leadership.Store(Leadership{})
				time.Sleep(time.Millisecond)
				time.AfterFunc(700*time.Millisecond, func() { database.leadership.Store(Leadership{IsLeader: true, Term: 2, InheritedAt: inheritedAt}) })
				<-submitRequest(c.forwarders[0].NewSequence(), request)
				require.Equal(t, expected, database.listValues(), "workDuration=%v", workDuration)
			})
		}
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

// The client's timeout runs from its first write. The last one waits for only a part of the stall.
func TestLateWriteOfStalledPipelineIsWithdrawn(t *testing.T) {
	for _, connection := range []*fakeConnection{newBackloggedConnection(true), {hasBacklog: true, keepsBacklog: true}} {
		synctest.Test(t, func(t *testing.T) {
			c, database := startRecordedFleet(t, 0)
			sequence := c.forwarders[0].NewSequence()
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
			require.NotContains(t, database.listValues(), "old", "isClosed=%v", connection.isClosed.Load())
		})
	}
}

// The first write has no reply that a probe could use, and the next one is overtaken.
func TestWriteBehindConditionalHeadIsProbedAfterItsReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, database := startRecordedFleet(t, 0)
		connection := &replyProbedConnection{fakeConnection: fakeConnection{hasBacklog: true}, hasReplied: make(chan struct{})}
		head, next := c.newSet(0, "price:marker", "head", connection), c.newSet(0, "price:a", "next", connection)
		head.Conditions, head.PrecedesBacklog, next.PrecedesBacklog = []commit.Condition{{Key: []byte("price:marker")}}, true, true
		time.Sleep(10 * time.Millisecond)
		c.requireSet(t, 1, "other")
		sequence, startedAt := c.forwarders[0].NewSequence(), time.Now()
		// Without credit, the first submission is still unsent at the second.
		c.forwarders[0].mutex.Lock()
		c.forwarders[0].lanes[laneInteractive].sentCost = maxLaneCost
		c.forwarders[0].mutex.Unlock()
		headResult, nextResult := submitRequest(sequence, head), submitRequest(sequence, next)
		c.forwarders[0].mutex.Lock()
		c.forwarders[0].lanes[laneInteractive].sentCost = 0
		c.forwarders[0].mutex.Unlock()
		require.Equal(t, commit.OutcomeCommitted, (<-headResult).Outcome)
		close(connection.hasReplied)
		require.Equal(t, commit.OutcomeCommitted, (<-nextResult).Outcome)
		require.Less(t, time.Since(startedAt), 100*time.Millisecond)
		require.Equal(t, []string{"other", "head", "next"}, database.listValues())
	})
}

// replyProbedConnection has no output for a probe before its first reply.
type replyProbedConnection struct {
	fakeConnection
	hasReplied chan struct{}
}

func (c *replyProbedConnection) ProbePeer(_ clock.Time, timeout time.Duration, _ bool) bool {
	select {
	case <-c.hasReplied:
		return true
	case <-time.After(timeout):
		return false
	}
}
