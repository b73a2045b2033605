package stream_test

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// A node that was frozen and cut off reports its last watermark as recent, at any position.
func TestNewUpstreamCannotLowerAgeWithoutNewWatermark(t *testing.T) {
	for _, positionLead := range []freshness.CommitIndex{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
			first, frozen := c.startRelay("first", c.source), c.newRelay("frozen", 0)
			leaf := c.startRelay("leaf", first, frozen)
			c.source.stop()
			time.Sleep(10 * time.Second)
			position := leaf.tracker.Load().Position
			frozen.Reset(position)
			frozen.Append(change.Segment{From: position, Through: position + positionLead})
			issueWatermark := func() {
				frozen.tracker.Advance(position+positionLead, freshness.Watermark{Index: position + positionLead, Moment: freshness.NewMoment(frozen.env.Clock.Now()), ID: rand.Uint64()})
			}
			issueWatermark()
			testenv.Serve(t, frozen.env)
			time.Sleep(3 * time.Second)
			require.Equal(t, "frozen", leaf.follower.GetUpstream().Name)
			require.Greater(t, leaf.computeAge(), 13*time.Second)

			issueWatermark()
			time.Sleep(200 * time.Millisecond)
			require.Less(t, leaf.computeAge(), 300*time.Millisecond)
		})
	}
}

func TestChangeOfUpstreamDoesNotAddToACommonLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		const lag = 7 * time.Second
		c.first.env.InjectedLag.Store(lag)
		c.second.env.InjectedLag.Store(lag)
		time.Sleep(3 * lag)
		c.first.stop()
		for range 150 {
			time.Sleep(100 * time.Millisecond)
			require.Less(t, c.leaf.computeAge(), lag+time.Second)
		}
	})
}

// freezingClock omits lostDuration. Its wall clock is ahead by wallClockOffset.
type freezingClock struct {
	clock.Clock
	lostDuration    atomic.Int64
	wallClockOffset time.Duration
}

func (c *freezingClock) ReadWallTime() time.Time {
	return c.Clock.ReadWallTime().Add(c.wallClockOffset)
}

func (c *freezingClock) Now() clock.Time {
	return c.Clock.Now().Add(-time.Duration(c.lostDuration.Load()))
}

// Two relays are cut off for 10 s, and agree on an age that omits 5 s. The leaf has never read their clocks.
func TestFrozenUpstreamsGiveNoVerifiedAge(t *testing.T) {
	const outage, lostDuration, view = 10 * time.Second, 5 * time.Second, "total"
	for name, test := range map[string]struct {
		dataset string
		// savedAge, unless it is zero, is that of the base tables' watermark from before the leaf's restart.
		savedAge time.Duration
		// expectedAge is zero if no age is verified.
		expectedAge     time.Duration
		wallClockOffset time.Duration
		// omittedDuration is missing from the unverified age.
		omittedDuration time.Duration
	}{
		"new node an hour behind":         {wallClockOffset: -time.Hour, omittedDuration: lostDuration},
		"restart an hour behind":          {savedAge: 2 * outage, expectedAge: 2 * outage, wallClockOffset: -time.Hour},
		"restart an hour ahead":           {savedAge: 2 * outage, expectedAge: 2 * outage, wallClockOffset: time.Hour},
		"new node":                        {},
		"restart":                         {savedAge: outage + time.Second, expectedAge: outage + time.Second},
		"view with a healthy base stream": {dataset: view, savedAge: 2 * time.Second},
		"view an hour behind":             {dataset: view, savedAge: 2 * time.Second, wallClockOffset: -time.Hour},
		"new node 300 ms ahead": {
			wallClockOffset: 300 * time.Millisecond, omittedDuration: -300 * time.Millisecond,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
				first, second := c.newRelay("first", 0), c.newRelay("second", 0)
				for _, upstream := range []*relay{first, second} {
					testenv.Serve(t, upstream.env, c.newFollower(upstream, stream.ResetToPosition, c.source).Run)
				}
				time.Sleep(time.Second)
				c.source.stop()
				time.Sleep(outage - 2*time.Second)
				first.clock.lostDuration.Store(int64(lostDuration))
				second.clock.lostDuration.Store(int64(lostDuration))

				leaf := c.newRelay("leaf", 0)
				leaf.clock.wallClockOffset = test.wallClockOffset
				if test.savedAge != 0 {
					moment := freshness.NewMoment(leaf.env.Clock.Now().Add(2*time.Second - test.savedAge))
					leaf.env.SavedWatermarks.Store(stream.BaseDataset, freshness.Watermark{
						Index: 1, Moment: moment, WallTime: time.Now().Add(2*time.Second - test.savedAge).UnixNano(),
					})
				}
				follower := c.newFollower(leaf, stream.ResetToPosition, first, second)
				follower.Request.Dataset = test.dataset
				testenv.Serve(t, leaf.env, follower.Run)
				time.Sleep(2 * time.Second)
				progress := leaf.tracker.Load()
				require.Equal(t, test.expectedAge != 0, progress.Newest.Moment.IsVerified())
				unverifiedAge := outage - test.omittedDuration
				requireAge(t, cmp.Or(test.expectedAge, unverifiedAge), leaf.computeAge())
				requireAge(t, unverifiedAge, leaf.computeUnverifiedAge())
			})
		})
	}
}

// The relay's source member is an hour behind the one that the leaf followed before its restart. The relay has the
// last change, but no watermark that covers it.
func TestSkewOfSourceMembersKeepsTheSavedAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		first, leaf := c.startRelay("first", c.source), c.newRelay("leaf", 0)
		c.source.stop()
		time.Sleep(10 * time.Millisecond)
		now, position := leaf.env.Clock.Now(), first.tracker.Load().Position
		first.Append(change.Segment{From: position, Through: position + 1})
		first.tracker.Advance(position+1, freshness.Watermark{})
		leaf.env.SavedWatermarks.Store(stream.BaseDataset, freshness.Watermark{
			Index: position + 1, Moment: freshness.NewMoment(now), WallTime: time.Now().Add(time.Hour).UnixNano(),
		})
		time.Sleep(5 * time.Second)
		testenv.Serve(t, leaf.env, c.newFollower(leaf, stream.ResetToPosition, first).Run)
		time.Sleep(time.Second)
		requireAge(t, 6*time.Second, leaf.computeAge())
	})
}

// requireAge lets actual exceed expected by 200 ms, and never fall below it.
func requireAge(t *testing.T, expected, actual time.Duration) {
	t.Helper()
	require.InDelta(t, expected+100*time.Millisecond, actual, float64(100*time.Millisecond))
}

func (r *relay) computeUnverifiedAge() time.Duration {
	return r.tracker.Load().Unverified.Moment.ComputeAge(r.env.Clock.Now())
}

// The leaf has long read the clock of its relay, which moves to a frozen node.
func TestRelayPassesOnThatAnAgeIsUnverified(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		first, frozen := c.startRelay("first", c.source), c.newRelay("frozen", 0)
		leaf := c.startRelay("leaf", c.startRelay("middle", first, frozen))
		c.source.stop()
		time.Sleep(10 * time.Second)
		position := leaf.tracker.Load().Position
		frozen.Reset(position)
		frozen.tracker.IssueWatermark(position, freshness.NewMoment(frozen.env.Clock.Now()))
		testenv.Serve(t, frozen.env)
		time.Sleep(3 * time.Second)
		requireAge(t, 13*time.Second, leaf.computeAge())
		requireAge(t, 3*time.Second, leaf.computeUnverifiedAge())
	})
}

func TestNodeNoticesThatItsOwnClockStoodStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		first, leaf := c.startRelay("first", c.source), c.newRelay("leaf", 0)
		testenv.Serve(t, leaf.env, c.newFollower(leaf, stream.ResetToPosition, first).Run)
		time.Sleep(time.Second)
		c.source.stop()
		for range 5000 {
			time.Sleep(time.Millisecond)
			leaf.clock.lostDuration.Add(int64(time.Millisecond))
		}
		time.Sleep(time.Second)
		require.InDelta(t, 6100*time.Millisecond, leaf.computeAge(), float64(100*time.Millisecond))
	})
}

// A node whose memory is restored has lost its connections, so no frame echoes a probe from before.
func TestNodeNoticesItsFreezeOnANewConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		first, leaf := c.startRelay("first", c.source), c.newRelay("leaf", 0)
		var isDisconnected atomic.Bool
		first.publisher.FindFeed = func(*stream.Request) (stream.Feed, error) {
			if isDisconnected.Load() {
				return nil, errors.ErrUnsupported
			}
			return first, nil
		}
		testenv.Serve(t, leaf.env, c.newFollower(leaf, stream.ResetToPosition, first).Run)
		time.Sleep(time.Second)
		isDisconnected.Store(true)
		time.Sleep(time.Second)
		c.source.stop()
		for range 5000 {
			time.Sleep(time.Millisecond)
			leaf.clock.lostDuration.Add(int64(time.Millisecond))
		}
		isDisconnected.Store(false)
		time.Sleep(time.Second)
		require.InDelta(t, 6100*time.Millisecond, leaf.computeAge(), float64(100*time.Millisecond))
	})
}

func TestTightenedBudgetShortensTheWatermarkInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		leaf := c.newRelay("leaf", 0)
		var currentBudget atomic.Int64
		currentBudget.Store(int64(time.Minute))
		follower := c.newFollower(leaf, stream.ResetToPosition, c.source)
		follower.GetBudget = func() time.Duration { return time.Duration(currentBudget.Load()) }
		testenv.Serve(t, leaf.env, follower.Run)
		time.Sleep(time.Second)
		currentBudget.Store(int64(100 * time.Millisecond))
		time.Sleep(time.Second)
		for range 500 {
			time.Sleep(time.Millisecond)
			require.Less(t, leaf.computeAge(), 50*time.Millisecond)
		}
		require.EqualValues(t, 1, leaf.resetCount.Load())
	})
}

func TestKnownUpstreamLowersAgeAfterLongSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		first := c.startRelay("first", c.source)
		var isServed atomic.Bool
		isServed.Store(true)
		first.publisher.FindFeed = func(*stream.Request) (stream.Feed, error) {
			if !isServed.Load() {
				return nil, errors.ErrUnsupported
			}
			return first, nil
		}
		leaf := c.startRelay("leaf", first)
		isServed.Store(false)
		time.Sleep(70 * time.Second)
		c.source.stop()
		time.Sleep(5 * time.Second)
		isServed.Store(true)
		time.Sleep(5 * time.Second)
		require.InDelta(t, 10500*time.Millisecond, leaf.computeAge(), float64(500*time.Millisecond))
	})
}

func TestUnknownUpstreamLowersOnlyTheUnverifiedAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		first, second, third := c.startRelay("first", c.source), c.startRelay("second", c.source), c.startRelay("third", c.source)
		leaf := c.newRelay("leaf", 0)
		follower := c.newFollower(leaf, stream.ResetToPosition)
		candidates := watch.NewValue([]topology.Node{first.env.Self})
		follower.ListCandidates = func() []stream.Candidate { return stream.NewCandidates(candidates.Load()) }
		testenv.Serve(t, leaf.env, follower.Run)
		time.Sleep(time.Second)
		first.stop()
		time.Sleep(20 * time.Second)
		c.source.stop()
		time.Sleep(5 * time.Second)
		candidates.Store([]topology.Node{second.env.Self, third.env.Self})
		time.Sleep(5 * time.Second)
		require.InDelta(t, 10250*time.Millisecond, leaf.computeUnverifiedAge(), float64(250*time.Millisecond))
		require.Greater(t, leaf.computeAge(), 30*time.Second)
	})
}

// The lag keeps the relay from applying the frames that follow its freeze.
func TestFrozenNodeGivesNewSubscriberNoEarlierWatermark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		frozen := c.startRelay("frozen", c.source)
		frozen.env.InjectedLag.Store(time.Minute)
		testenv.ReportFreeze(frozen.env)
		leaf := c.startRelay("leaf", frozen)
		time.Sleep(time.Second)
		require.Equal(t, freshness.UnknownAge, leaf.computeAge())
		status, err := stream.FetchStatus(t.Context(), leaf.env.Clock,
			testenv.StreamDialer{Endpoint: leaf.env.Endpoint}.GetCaller(frozen.env.Self), &leaf.follower.Request)
		require.NoError(t, err)
		require.Equal(t, freshness.UnknownMoment, status.Moment)

		frozen.env.InjectedLag.Store(0)
		time.Sleep(time.Second)
		require.Less(t, leaf.computeAge(), 300*time.Millisecond)
	})
}
