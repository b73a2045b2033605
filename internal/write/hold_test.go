package write

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

// fakeConnection reveals isClosed only to a probe if it has a backlog.
type fakeConnection struct {
	isClosed   atomic.Bool
	hasBacklog bool
	// keepsBacklog fails WaitForDrain, as both a half-closed and an open client do whose pipeline exceeds the socket.
	keepsBacklog bool
	// probeDelay is the duration of each probe, and oldestProbeCount the number of those with isForOldest.
	probeDelay       time.Duration
	oldestProbeCount atomic.Int32
}

func (c *fakeConnection) MayHideClose() bool { return c.hasBacklog }

func (c *fakeConnection) HasPeerClosed() bool { return c.isClosed.Load() && !c.hasBacklog }

func (c *fakeConnection) ProbePeer(_ clock.Time, _ time.Duration, isForOldest bool) bool {
	if isForOldest {
		c.oldestProbeCount.Add(1)
	}
	defer time.Sleep(c.probeDelay)
	return !c.isClosed.Load()
}

func (c *fakeConnection) WaitForDrain(time.Duration) bool {
	return !c.keepsBacklog && !c.isClosed.Load()
}

func (d *fakeDatabase) listValues() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.values)
}

// startRecordedFleet returns three caches whose arrival times no longer precede the leader's term.
func startRecordedFleet(t *testing.T, gatewayCount int) (*fleet, *fakeDatabase) {
	database := &fakeDatabase{latency: 2 * time.Millisecond, values: []string{}}
	c := startFleet(t, database, gatewayCount, 3, nil)
	time.Sleep(3 * time.Second)
	return c, database
}

func (c *fleet) submitSet(cacheIndex int, value string, connection commit.Connection) <-chan commit.Result {
	return submitRequest(c.forwarders[cacheIndex].NewSequence(), c.newSet(cacheIndex, "price:a", value, connection))
}

func (c *fleet) newSet(cacheIndex int, key, value string, connection commit.Connection) *commit.Request {
	now := c.forwarders[cacheIndex].env.Clock.Now()
	return &commit.Request{Writes: []commit.Write{{Key: []byte(key), Value: []byte(value)}}, Connection: connection, Deadline: now.Add(commit.MaxOrderingDelay), SentAfter: now}
}

// delayMeasuredLink is delayLink, and returns once cache-0 has measured the new round trip.
func (c *fleet) delayMeasuredLink(receiver string, delay time.Duration) {
	c.delayLink("cache-0", receiver, delay)
	time.Sleep(2*idleStepInterval + 2*delay)
}

// delayConfirmation delays the next attempt of cache-0 by 60 ms, and then its confirmation by more than its reservation.
func (c *fleet) delayConfirmation(receiver string, delay time.Duration) {
	c.delayLink("cache-0", receiver, 60*time.Millisecond)
	time.AfterFunc(70*time.Millisecond, func() { c.delayLink("cache-0", receiver, delay) })
}

func newClosedConnection() *fakeConnection {
	connection := &fakeConnection{}
	connection.isClosed.Store(true)
	return connection
}

func (c *fleet) requireSet(t *testing.T, cacheIndex int, value string) {
	t.Helper()
	require.Equal(t, commit.OutcomeCommitted, (<-c.submitSet(cacheIndex, value, &fakeConnection{})).Outcome)
}

func TestAbandonedWriteNeverOverwritesLaterOne(t *testing.T) {
	for gatewayCount, receiver := range []string{"source", "gateway-0"} {
		for _, laterValues := range [][]string{{"old", "new"}, {"new"}} {
			for _, killsCache := range []bool{false, true} {
				t.Run(fmt.Sprint(receiver, laterValues, " killsCache=", killsCache), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						c, database := startRecordedFleet(t, gatewayCount)
						c.delayLink("cache-0", receiver, 400*time.Millisecond)
						connection := &fakeConnection{}
						c.submitSet(0, "old", connection)
						time.Sleep(50 * time.Millisecond)
						if killsCache {
							c.stops["cache-0"]()
						} else {
							connection.isClosed.Store(true)
						}
						for _, value := range laterValues {
							c.requireSet(t, 1, value)
						}
						time.Sleep(3 * time.Second)
						require.Equal(t, laterValues, database.listValues())
					})
				})
			}
		}
	}
}

// On a hot key, the connection can end after the cache has confirmed its write, while the confirmation is delayed.
func TestRetryWaitsForHeldAttempt(t *testing.T) {
	for _, isMeasured := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c, database := startRecordedFleet(t, 0)
			if isMeasured {
				c.delayMeasuredLink("source", 300*time.Millisecond)
			} else {
				c.delayLink("cache-0", "source", 300*time.Millisecond)
			}
			connection := &fakeConnection{}
			c.submitSet(0, "old", connection)
			time.Sleep(50 * time.Millisecond)
			c.requireSet(t, 2, "unrelated")
			time.Sleep(300 * time.Millisecond)
			connection.isClosed.Store(true)
			c.requireSet(t, 1, "old")
			c.requireSet(t, 1, "new")
			time.Sleep(3 * time.Second)
			require.Equal(t, []string{"unrelated", "old", "old", "new"}, database.listValues(), "isMeasured=%v", isMeasured)
		})
	}
}

// The write is overtaken before its challenge, and its connection closes while the confirmation is in flight.
func TestConfirmedWriteNeverOverwritesLaterOne(t *testing.T) {
	for gatewayCount, receiver := range []string{"source", "gateway-0"} {
		for _, isMeasured := range []bool{true, false} {
			for _, goRowCount := range []int{0, 1, 100} {
				t.Run(fmt.Sprint(receiver, " isMeasured=", isMeasured, " goRowCount=", goRowCount), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						c, database := startRecordedFleet(t, gatewayCount)
						expected := []string{"other", "new"}
						if isMeasured {
							c.delayMeasuredLink(receiver, 300*time.Millisecond)
							expected = []string{"other", "old", "new"}
						} else {
							c.delayConfirmation(receiver, 400*time.Millisecond)
						}
						connection := &fakeConnection{}
						c.submitSet(0, "old", connection)
						time.Sleep(50 * time.Millisecond)
						c.requireSet(t, 1, "other")
						time.Sleep(350 * time.Millisecond)
						connection.isClosed.Store(true)
						later := c.newSet(1, "price:a", "new", &fakeConnection{})
						if goRowCount > 0 {
							later.ID, later.IsFirstAttempt, later.Connection = []byte("id"), true, nil
							later.Writes = append(later.Writes, newRequest(goRowCount-1, 1).Writes...)
						}
						require.Equal(t, commit.OutcomeCommitted, (<-submitRequest(c.forwarders[1].NewSequence(), later)).Outcome)
						time.Sleep(3 * time.Second)
						require.Equal(t, expected, database.listValues())
					})
				})
			}
		}
	}
}

// Each client abandons a write to a hot key at a random time, and then writes through another cache.
func TestRandomAbandonedWritesPrecedeTheirSuccessors(t *testing.T) {
	for gatewayCount, receiver := range []string{"source", "gateway-0"} {
		synctest.Test(t, func(t *testing.T) {
			const clientCount = 2000
			c, database := startRecordedFleet(t, gatewayCount)
			random := rand.New(rand.NewPCG(1, 2))
			var clients sync.WaitGroup
			for i := range clientCount {
				if i%50 == 0 {
					c.delayLink(fmt.Sprint("cache-", random.IntN(3)), receiver, time.Duration(random.IntN(600))*time.Millisecond)
				}
				key, timeout, connection := fmt.Sprint("price:", random.IntN(20)), time.Duration(random.IntN(1000))*time.Millisecond, &fakeConnection{}
				first, second := random.IntN(3), random.IntN(3)
				clients.Go(func() {
					submitRequest(c.forwarders[first].NewSequence(), c.newSet(first, key, fmt.Sprint("old", i), connection))
					time.Sleep(timeout)
					connection.isClosed.Store(true)
					<-submitRequest(c.forwarders[second].NewSequence(), c.newSet(second, key, fmt.Sprint("new", i), &fakeConnection{}))
				})
				time.Sleep(10 * time.Millisecond)
			}
			clients.Wait()
			time.Sleep(3 * time.Second)
			values, committedCount := database.listValues(), 0
			for i := range clientCount {
				if index := slices.Index(values, fmt.Sprint("new", i)); index >= 0 {
					committedCount++
					require.Less(t, slices.Index(values, fmt.Sprint("old", i)), index, "client=%d", i)
				}
			}
			require.Greater(t, committedCount, clientCount*9/10)
		})
	}
}

func TestSilentOrDistantCacheBarelyDelaysHotKey(t *testing.T) {
	for _, isDistant := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, _ := startRecordedFleet(t, 0)
			if isDistant {
				c.delayMeasuredLink("source", confirmationTimeout+100*time.Millisecond)
			} else {
				c.delayLink("source", "cache-0", time.Hour)
			}
			for i := range 100 {
				request := c.newSet(0, "price:a", "unconfirmed", &fakeConnection{})
				startedAt := time.Now()
				c.requireSet(t, 1, fmt.Sprint(i))
				require.Less(t, time.Since(startedAt), 2*reservationMargin, "isDistant=%v", isDistant)
				submitRequest(c.forwarders[0].NewSequence(), request)
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
}

// The half-closed write shares its batch with one that was sent before the acknowledged write.
func TestHalfClosedWriteFollowsAcknowledgedOne(t *testing.T) {
	for cacheIndex := range 2 {
		synctest.Test(t, func(t *testing.T) {
			c, _ := startRecordedFleet(t, 1)
			earlier := c.newSet(0, "price:b", "earlier", &fakeConnection{})
			c.requireSet(t, cacheIndex, "acknowledged")
			halfClosed := c.newSet(0, "price:a", "half-closed", newClosedConnection())
			halfClosed.Deadline = earlier.Deadline
			sequence := c.forwarders[0].NewSequence()
			submitRequest(sequence, earlier)
			require.Equal(t, commit.OutcomeCommitted, (<-submitRequest(sequence, halfClosed)).Outcome)
		})
	}
}

func TestAbandonedWriteIsNotOrderedBehindAnotherConnection(t *testing.T) {
	for cacheIndex := range 2 {
		for _, waitsInClient := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				c, database := startRecordedFleet(t, 0)
				abandoned := c.newSet(0, "price:a", "old", newClosedConnection())
				time.Sleep(100 * time.Millisecond)
				c.requireSet(t, cacheIndex, "new")
				time.Sleep(100 * time.Millisecond)
				if waitsInClient {
					abandoned.Deadline = abandoned.Deadline.Add(200 * time.Millisecond)
				}
				<-submitRequest(c.forwarders[0].NewSequence(), abandoned)
				require.Equal(t, []string{"new"}, database.listValues(), "cacheIndex=%d waitsInClient=%v", cacheIndex, waitsInClient)
			})
		}
	}
}

func TestAbandonedWriteIsWithdrawnIfOvertakenWhileHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, database := startRecordedFleet(t, 0)
		c.delayConfirmation("source", 340*time.Millisecond)
		submitRequest(c.forwarders[0].NewSequence(), c.newSet(0, "price:hot", "hot", &fakeConnection{}))
		c.submitSet(0, "old", newClosedConnection())
		time.Sleep(50 * time.Millisecond)
		<-submitRequest(c.forwarders[1].NewSequence(), c.newSet(1, "price:hot", "other", &fakeConnection{}))
		time.Sleep(250 * time.Millisecond)
		c.requireSet(t, 1, "new")
		time.Sleep(3 * time.Second)
		require.Equal(t, []string{"other", "new", "hot"}, database.listValues())
	})
}

// The write is held only for another key, and its connection closes while the confirmation is in flight.
func TestWriteOvertakenAfterConfirmationIsChallengedAgain(t *testing.T) {
	for gatewayCount, receiver := range []string{"source", "gateway-0"} {
		for _, isClosed := range []bool{true, false} {
			t.Run(fmt.Sprint(receiver, " isClosed=", isClosed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c, database := startRecordedFleet(t, gatewayCount)
					c.delayConfirmation(receiver, 340*time.Millisecond)
					connection := &fakeConnection{}
					submitRequest(c.forwarders[0].NewSequence(), c.newSet(0, "price:hot", "hot", &fakeConnection{}))
					c.submitSet(0, "old", connection)
					time.Sleep(50 * time.Millisecond)
					<-submitRequest(c.forwarders[1].NewSequence(), c.newSet(1, "price:hot", "other", &fakeConnection{}))
					time.Sleep(250 * time.Millisecond)
					connection.isClosed.Store(isClosed)
					c.requireSet(t, 1, "new")
					time.Sleep(3 * time.Second)
					expected := []string{"other", "new", "hot"}
					if !isClosed {
						expected = append(expected, "old")
					}
					require.Equal(t, expected, database.listValues())
				})
			})
		}
	}
}

// Some write of almost every batch is first overtaken while it is held, so unlimited challenges would let the batches expire.
func TestRandomKeysCommitThroughEveryCache(t *testing.T) {
	const slowDelay = 200 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		c, _ := startRecordedFleet(t, 0)
		c.delayLink("cache-0", "source", slowDelay)
		random := rand.New(rand.NewPCG(1, 2))
		var writers sync.WaitGroup
		for i := range 9000 {
			key := fmt.Sprint("price:", random.IntN(2000))
			writers.Go(func() {
				startedAt := time.Now()
				result := <-submitRequest(c.forwarders[i%3].NewSequence(), c.newSet(i%3, key, fmt.Sprint(i), &fakeConnection{}))
				assert.Equal(t, commit.OutcomeCommitted, result.Outcome)
				assert.Less(t, time.Since(startedAt), 5*slowDelay+50*time.Millisecond)
			})
			if i%30 == 0 {
				time.Sleep(10 * time.Millisecond)
			}
		}
		writers.Wait()
	})
}

func TestHalfClosedPipelineDoesNotOvertakeItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, database := startRecordedFleet(t, 0)
		sequence, connection := c.forwarders[0].NewSequence(), newClosedConnection()
		var expected []string
		for i := range 3 * maxInteractiveDepth {
			expected = append(expected, fmt.Sprint(i))
			submitRequest(sequence, c.newSet(0, "price:a", expected[i], connection))
		}
		time.Sleep(3 * time.Second)
		require.Equal(t, expected, database.listValues())
	})
}

func TestNewLeaderChallengesWritesFromBeforeItsTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, database := startRecordedFleet(t, 0)
		database.leadership.Store(Leadership{})
		time.Sleep(10 * time.Millisecond)
		closed := newClosedConnection()
		c.submitSet(0, "abandoned", closed)
		awaited := c.submitSet(1, "awaited", &fakeConnection{})
		time.Sleep(500 * time.Millisecond)
		database.leadership.Store(Leadership{IsLeader: true, Term: 3, InheritedAt: database.clock.Now()})
		require.Equal(t, commit.OutcomeCommitted, (<-awaited).Outcome)
		time.Sleep(3 * time.Second)
		require.Equal(t, commit.OutcomeCommitted, (<-c.submitSet(0, "half-closed", closed)).Outcome)
		require.Equal(t, []string{"awaited", "half-closed"}, database.listValues())
	})
}

// Every writer of the key waits for the round trip of the slow cache, and none for more.
func TestHotKeysCommitThroughEveryCache(t *testing.T) {
	const slowDelay = 200 * time.Millisecond
	for _, test := range []struct{ sharesValues, isMeasured bool }{{false, true}, {true, true}, {false, false}, {true, false}} {
		synctest.Test(t, func(t *testing.T) {
			c, _ := startRecordedFleet(t, 0)
			const maxLatency = slowDelay + 20*time.Millisecond
			if test.isMeasured {
				c.delayMeasuredLink("source", slowDelay)
			} else {
				c.delayLink("cache-0", "source", slowDelay)
			}
			var writers sync.WaitGroup
			for i := range 3000 {
				writers.Go(func() {
					cacheIndex, value, startedAt := i%3, fmt.Sprint(i), time.Now()
					if test.sharesValues {
						value = fmt.Sprint(i % 2)
					}
					assert.Equal(t, commit.OutcomeCommitted, (<-c.submitSet(cacheIndex, value, &fakeConnection{})).Outcome)
					if cacheIndex == 0 {
						assert.Less(t, time.Since(startedAt), slowDelay+maxLatency)
					} else {
						assert.Less(t, time.Since(startedAt), maxLatency)
					}
				})
				time.Sleep(time.Millisecond)
			}
			writers.Wait()
		})
	}
}

// The write takes three round trips: to the leader and back, for the confirmation, and to a quorum.
func TestHeldWriteOfDistantCacheGetsItsResult(t *testing.T) {
	const roundTrip = 850 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		c := startFleet(t, &fakeDatabase{latency: roundTrip}, 0, 2, nil)
		c.delayMeasuredLink("source", roundTrip)
		result := c.submitSet(0, "distant", &fakeConnection{})
		c.requireSet(t, 1, "near")
		require.Equal(t, commit.OutcomeCommitted, (<-result).Outcome)
	})
}

// Only a delete can make the condition true again.
func TestGuardedWriteIsOvertakenOnlyByDelete(t *testing.T) {
	for cacheIndex := range 2 {
		for _, isDelete := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				c, database := startRecordedFleet(t, 0)
				guarded, later := c.newSet(0, "price:a", "guarded", newClosedConnection()), c.newSet(cacheIndex, "price:a", "", &fakeConnection{})
				guarded.Conditions, later.Writes[0].IsDelete = []commit.Condition{{Key: []byte("price:a")}}, isDelete
				time.Sleep(100 * time.Millisecond)
				<-submitRequest(c.forwarders[cacheIndex].NewSequence(), later)
				<-submitRequest(c.forwarders[0].NewSequence(), guarded)
				require.Equal(t, !isDelete, slices.Contains(database.listValues(), "guarded"), "cacheIndex=%d", cacheIndex)
			})
		}
	}
}

func TestWriteFromBeforeHistoryCountsAsOvertaken(t *testing.T) {
	for name, forgetWrite := range map[string]func(*fleet, *fakeDatabase){
		"new leader": func(c *fleet, database *fakeDatabase) {
			c.requireSet(t, 1, "new")
			database.leadership.Store(Leadership{IsLeader: true, Term: 2, InheritedAt: database.clock.Now()})
		},
		"full cache history": func(c *fleet, _ *fakeDatabase) {
			c.forwarders[0].history.maxKeyCount = 1
			c.requireSet(t, 0, "new")
			for _, key := range []string{"price:b", "price:c"} {
				<-submitRequest(c.forwarders[0].NewSequence(), c.newSet(0, key, "unrelated", &fakeConnection{}))
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, database := startRecordedFleet(t, 0)
			abandoned := c.newSet(0, "price:a", "old", newClosedConnection())
			time.Sleep(100 * time.Millisecond)
			forgetWrite(c, database)
			time.Sleep(500 * time.Millisecond)
			abandoned.Deadline = 0
			<-submitRequest(c.forwarders[0].NewSequence(), abandoned)
			require.NotContains(t, database.listValues(), "old", name)
		})
	}
}

// The delay begins with the write, and equally affects its confirmation, so the reservation keeps the later write behind it.
func TestUnmeasuredDelayOrdersConfirmedWriteFirst(t *testing.T) {
	for gatewayCount, receiver := range []string{"source", "gateway-0"} {
		for _, test := range []struct {
			delay, closeDelay time.Duration
			overtakenKey      string
		}{{300 * time.Millisecond, 350 * time.Millisecond, "price:a"}, {200 * time.Millisecond, 250 * time.Millisecond, "price:hot"}} {
			synctest.Test(t, func(t *testing.T) {
				c, database := startRecordedFleet(t, gatewayCount)
				c.delayLink("cache-0", receiver, test.delay)
				connection := &fakeConnection{}
				submitRequest(c.forwarders[0].NewSequence(), c.newSet(0, "price:hot", "hot", &fakeConnection{}))
				c.submitSet(0, "old", connection)
				time.Sleep(50 * time.Millisecond)
				<-submitRequest(c.forwarders[1].NewSequence(), c.newSet(1, test.overtakenKey, "other", &fakeConnection{}))
				time.Sleep(test.closeDelay)
				connection.isClosed.Store(true)
				c.requireSet(t, 1, "new")
				time.Sleep(3 * time.Second)
				require.Equal(t, []string{"other", "hot", "old", "new"}, database.listValues(), "receiver=%s %+v", receiver, test)
			})
		}
	}
}
