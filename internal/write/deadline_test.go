package write

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func TestTransactionStartsByItsDeadlineOrNever(t *testing.T) {
	pauseHost := func(name string) func(*fleet, time.Duration) {
		return func(c *fleet, duration time.Duration) {
			c.hosts[name].SetPaused(true)
			time.AfterFunc(duration, func() { c.hosts[name].SetPaused(false) })
		}
	}
	for name, injectDelay := range map[string]func(*fleet, time.Duration){
		"cache":        pauseHost("cache-0"),
		"gateway":      pauseHost("gateway-0"),
		"leader":       pauseHost("source"),
		"cache link":   func(c *fleet, delay time.Duration) { c.delayLink("cache-0", "gateway-0", delay) },
		"gateway link": func(c *fleet, delay time.Duration) { c.delayLink("gateway-0", "source", delay) },
	} {
		for _, timeout := range []time.Duration{300 * time.Millisecond, commit.MaxOrderingDelay} {
			for _, delay := range []time.Duration{timeout * 9 / 10, timeout, 5 * time.Second} {
				t.Run(fmt.Sprintf("%s timeout=%v delay=%v", name, timeout, delay), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						database := &fakeDatabase{}
						c := startFleet(t, database, 1, 1, nil)
						injectDelay(c, delay)
						request := newRequest(1, 1)
						if timeout < commit.MaxOrderingDelay {
							request.Deadline = c.forwarders[0].env.Clock.Now().Add(timeout)
						}
						result := <-submitRequest(c.forwarders[0].NewSequence(), request)
						time.Sleep(20 * time.Second)
						require.Equal(t, delay < timeout, result.Outcome == commit.OutcomeCommitted, result.Reason)
						require.Equal(t, delay < timeout, database.countRows() > 0)
					})
				})
			}
		}
	}
}

func TestExpiredRequestIsNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database := &fakeDatabase{}
		forwarder, request := startFleet(t, database, 0, 1, nil).forwarders[0], newRequest(1, 1)
		requireExpired := func(expected commit.Outcome) commit.Result {
			t.Helper()
			result := <-submitRequest(forwarder.NewSequence(), request)
			require.Equal(t, []any{expected, commit.CodeExpired, 0}, []any{result.Outcome, result.Code, database.countRows()})
			return result
		}
		request.Deadline = forwarder.env.Clock.Now()
		requireExpired(commit.OutcomeUnavailable)
		request.ID = []byte("id")
		requireExpired(commit.OutcomeUnknown)
		request.Deadline, request.HasExpiry = 0, true
		request.Expiry = requireExpired(commit.OutcomeUnknown).CacheTime
		requireExpired(commit.OutcomeUnknown)
		for _, request.Expiry.Milliseconds = range []int64{request.Expiry.Milliseconds + 100, math.MaxInt64} {
			require.Equal(t, commit.OutcomeCommitted, (<-submitRequest(forwarder.NewSequence(), request)).Outcome)
		}
	})
}

// frozenClock has stood still for lostTime.
type frozenClock struct {
	clock.Clock
	lostTime *atomic.Int64
}

func (c frozenClock) Now() clock.Time { return c.Clock.Now() - clock.Time(c.lostTime.Load()) }

func (c frozenClock) ReadWallTime() time.Time {
	return c.Clock.ReadWallTime().Add(-time.Duration(c.lostTime.Load()))
}

// replaceEnvironment stops a node, and returns an environment for it, with a function that freezes its host and its clocks.
func (c *fleet) replaceEnvironment(t *testing.T, name string) (_ *environment.Environment, freezeHost func(time.Duration)) {
	c.stops[name]()
	env, lostTime := c.newEnvironment(t, name), new(atomic.Int64)
	env.Clock = frozenClock{env.Clock, lostTime}
	return env, func(duration time.Duration) {
		c.hosts[name].SetPaused(true)
		for range duration / time.Millisecond {
			time.Sleep(time.Millisecond)
			lostTime.Add(int64(time.Millisecond))
		}
		c.hosts[name].SetPaused(false)
	}
}

// restartSource ends every connection to the source after delay.
func (c *fleet) restartSource(t *testing.T, database *fakeDatabase, delay time.Duration) {
	time.Sleep(delay)
	c.stops["source"]()
	c.startSource(t, database, 2)
}

func TestFrozenClockExtendsNoExpiry(t *testing.T) {
	for _, restartsSource := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := startFleet(t, &fakeDatabase{}, 0, 1, nil)
			env, freezeHost := c.replaceEnvironment(t, "cache-0")
			forwarder, request := New(env), newRequest(1, 1)
			testenv.Serve(t, env, forwarder.Run)
			submitWithExpiry := func(expiry commit.CacheTime, lifetime time.Duration) commit.Result {
				request.Expiry, request.HasExpiry = expiry, true
				request.Expiry.Milliseconds += lifetime.Milliseconds()
				return <-submitRequest(forwarder.NewSequence(), request)
			}
			sample := submitWithExpiry(commit.CacheTime{}, 0).CacheTime
			c.restartSource(t, &fakeDatabase{}, time.Second)
			time.Sleep(9 * time.Second)
			require.Equal(t, commit.OutcomeCommitted, submitWithExpiry(sample, 12*time.Second).Outcome, "a restart alone voids no sample")

			var restarter sync.WaitGroup
			if restartsSource {
				restarter.Go(func() { c.restartSource(t, &fakeDatabase{}, time.Millisecond) })
			}
			freezeHost(5 * time.Second)
			restarter.Wait()
			time.Sleep(2 * time.Second)
			refusal := submitWithExpiry(sample, 16*time.Second)
			require.Equal(t, commit.CodeExpired, refusal.Code, "restartsSource=%v", restartsSource)
			require.Equal(t, commit.OutcomeCommitted, submitWithExpiry(refusal.CacheTime, time.Second).Outcome)
		})
	}
}

// The attempt reaches the gateway after its deadline, and after the gateway has a probe from after its freeze.
func TestFrozenGatewayExtendsNoDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database := &fakeDatabase{}
		c := startFleet(t, database, 1, 1, nil)
		env, freezeHost := c.replaceEnvironment(t, "gateway-0")
		testenv.Serve(t, env, NewRelay(env).Run)
		time.Sleep(5 * time.Second)
		c.delayLink("cache-0", "gateway-0", 2900*time.Millisecond)
		request := newRequest(1, 1)
		request.ID, request.IsFirstAttempt = []byte("id"), true
		submitRequest(c.forwarders[0].NewSequence(), request)
		freezeHost(1500 * time.Millisecond)
		time.Sleep(5 * time.Second)
		require.Zero(t, database.countRows())
	})
}

// The first commit reaches the leader after the second, and before its deadline by the leader's clock. The longest
// freeze closes every connection.
func TestFrozenLeaderOrdersNoExpiredCommitBehindLaterOne(t *testing.T) {
	const timeout = 400 * time.Millisecond
	for _, duration := range []time.Duration{timeout + 50*time.Millisecond, 2 * time.Second, 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			database := &fakeDatabase{values: []string{}}
			c := startFleet(t, database, 0, 2, nil)
			env, freezeHost := c.replaceEnvironment(t, "source")
			RegisterService(env, database)
			testenv.Serve(t, env)
			time.Sleep(5 * time.Second)
			submitValue := func(forwarder *Forwarder, value string, timeout time.Duration) <-chan commit.Result {
				request := newRequest(1, 1)
				request.ID, request.IsFirstAttempt, request.Writes[0].Value = []byte(value), true, []byte(value)
				request.Deadline = forwarder.env.Clock.Now().Add(timeout)
				return submitRequest(forwarder.NewSequence(), request)
			}
			c.delayLink("cache-0", "source", duration+timeout-50*time.Millisecond)
			submitValue(c.forwarders[0], "expired", timeout)
			freezeHost(duration)
			time.Sleep(10 * time.Millisecond)
			result := <-submitValue(c.forwarders[1], "later", commit.MaxOrderingDelay)
			require.Equal(t, commit.OutcomeCommitted, result.Outcome, "duration=%v: %s", duration, result.Reason)
			time.Sleep(20 * time.Second)
			database.mutex.Lock()
			defer database.mutex.Unlock()
			require.Equal(t, []string{"later"}, database.values, "duration=%v", duration)
		})
	}
}

// The clocks have any offset and rates within MaxDrift, each frame has any delay, and the sender reconnects and restarts.
func TestLeaderFindsOnlyRealFreezes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var now, frozenDuration time.Duration
		advanceTime := func(label string) time.Duration {
			duration := time.Duration(rapid.Int64Range(0, 1000).Draw(t, label)) * time.Millisecond
			now += duration
			return duration
		}
		drawClock := func() func(time.Duration) clock.Time {
			offset, rate := rapid.Int64Range(1, 1e15).Draw(t, "offset"), 1+freshness.MaxDrift*float64(rapid.IntRange(-1, 1).Draw(t, "drift"))
			return func(elapsed time.Duration) clock.Time { return clock.Time(offset + int64(rate*float64(elapsed))) }
		}
		readSender, readLeader := drawClock(), drawClock()
		leader, header := leaderClock{senders: map[string]senderClock{}}, attemptsHeader{clockID: 1}
		for range rapid.IntRange(1, 20).Draw(t, "frameCount") {
			header.echo = readLeader(now - frozenDuration)
			advanceTime("downstreamDelay")
			receivedAt := readSender(now)
			switch rapid.SampledFrom([]string{"", "freeze", "reconnect", "restart"}).Draw(t, "event") {
			case "freeze":
				frozenDuration += advanceTime("freeze")
			case "reconnect":
				header.echo = 0
			case "restart":
				header.echo, header.clockID, readSender = 0, header.clockID+1, drawClock()
			}
			advanceTime("held")
			header.probe = readSender(now)
			header.held = header.probe.Sub(receivedAt)
			advanceTime("upstreamDelay")
			leader.detectFreeze("cache", &header, readLeader(now-frozenDuration))
			require.LessOrEqual(t, float64(leader.lostDuration), float64(frozenDuration)*(1+freshness.MaxDrift)+float64(time.Microsecond))
		}
	})
}

// The two clocks have any offset and rates within MaxDrift, and each frame has any delay.
func TestConvertedDeadlineIsNeverLater(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(label string) time.Duration {
			return time.Duration(rapid.Int64Range(0, 5000).Draw(t, label)) * time.Millisecond
		}
		drawClock := func() func(time.Duration) clock.Time {
			offset, rate := rapid.Int64Range(-1e15, 1e15).Draw(t, "offset"), 1+freshness.MaxDrift*float64(rapid.IntRange(-1, 1).Draw(t, "drift"))
			return func(elapsed time.Duration) clock.Time { return clock.Time(offset + int64(rate*float64(elapsed))) }
		}
		readSender, readReceiver := drawClock(), drawClock()
		var l link
		var now time.Duration
		for range rapid.IntRange(1, 5).Draw(t, "frameCount") {
			header := replyHeader{echo: readSender(now)}
			now += drawDuration("upstreamDelay")
			header.probe = readReceiver(now)
			now += drawDuration("downstreamDelay")
			require.Less(t, l.measureFreeze(&header, readSender(now)), minFreezeDuration)
			l.recordFrame(&header, 0, readSender(now))
		}
		deadline := now + drawDuration("timeout")
		sent := attempt{Batch: Batch{Number: 1, FirstPending: 1}, deadline: readSender(deadline)}
		_, received, err := decodeAttempts(sent.appendTo((&attemptsHeader{echo: l.probe}).appendTo(nil), l.probeReceivedAt))
		require.NoError(t, err)
		require.Less(t, received[0].deadline, readReceiver(deadline))
	})
}
