package stream_test

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// startWithLongIntervals starts a relay with the longest intervals that selects the changes of table.
func (c *tree) startWithLongIntervals(name, table string, upstreams ...*relay) *relay {
	r := c.newRelay(name, 0)
	r.follower = c.newFollower(r, stream.ResetToPosition, upstreams...)
	r.follower.Request.Filter.Tables = []string{table}
	r.follower.Request.NeedsEveryTick = true
	r.follower.GetBudget = func() time.Duration { return time.Hour }
	r.stop = testenv.Serve(c.t, r.env, r.follower.Run)
	time.Sleep(time.Second)
	return r
}

// countAdvances returns how often r's position rises in one second, in which the source's rises 50 times.
func (r *relay) countAdvances() (count int) {
	for range 1000 {
		position := r.tracker.Load().Position
		time.Sleep(time.Millisecond)
		if r.tracker.Load().Position > position {
			count++
		}
	}
	return count
}

func TestOnlyChangesAreSentAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		require.InDelta(t, 50, c.startWithLongIntervals("busy", "a", c.source).countAdvances(), 1)
		leaf := c.startWithLongIntervals("lower", "other", c.startWithLongIntervals("upper", "other", c.first))
		const idleInterval = freshness.WatermarkInterval
		require.InDelta(t, int(time.Second/idleInterval), leaf.countAdvances(), 1)
		for range 1000 {
			time.Sleep(3 * time.Millisecond)
			require.Less(t, leaf.computeAge(), idleInterval+50*time.Millisecond, "the second hop must not hold a watermark again")
		}
	})
}

// startBypassStream starts a cache at pace that prefers the source, as a member in memberRegion, to a replica.
func startBypassStream(t *testing.T, pace freshness.Pace, memberRegion string) (c *tree, replica, cache *relay) {
	c = startSource(t, func(feed stream.Feed) stream.Feed { return feed })
	c.source.publisher.BypassLimiter = slowLimiter{1_900_000}
	replica, cache = c.startRelay("replica", c.source), c.newRelay("cache", 0)
	cache.env.Self.Role = topology.RoleCache
	cache.tracker.RequestPace(pace, cache.env.Clock.Now(), time.Hour)
	member := c.source.env.Self
	member.Role, member.Region = topology.RoleSource, cmp.Or(memberRegion, member.Region)
	cache.follower = c.newFollower(cache, stream.ResetToPosition)
	cache.follower.Request.NeedsEveryTick = true
	cache.follower.ListCandidates = func() []stream.Candidate {
		return stream.NewCandidates([]topology.Node{member, replica.env.Self})
	}
	cache.stop = testenv.Serve(t, cache.env, cache.follower.Run)
	time.Sleep(time.Second)
	return c, replica, cache
}

func TestHealthyBypassStreamGetsEachChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _, cache := startBypassStream(t, freshness.PaceRead, "")
		for i := range 10 {
			other := c.newRelay(fmt.Sprint("other", i), 0)
			testenv.Serve(t, other.env, c.newFollower(other, stream.ResetToPosition, c.source).Run)
		}
		time.Sleep(time.Second)
		require.InDelta(t, 50, cache.countAdvances(), 1)
	})
}

func TestDisplacedBypassStreamGetsChangesOnDemand(t *testing.T) {
	for name, test := range map[string]struct {
		pace          freshness.Pace
		memberRegion  string
		expectedCount int
	}{
		"local": {freshness.PaceRead, "", 10}, "distant": {freshness.PaceRead, "distant", 50},
		"watched": {freshness.PaceWatch, "", 50}, "tight": {freshness.PaceTight, "", 50},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, replica, cache := startBypassStream(t, test.pace, test.memberRegion)
			c.valueBytes.Store(40_000)
			time.Sleep(time.Second)
			require.Equal(t, "replica", cache.follower.GetUpstream().Name, name)
			c.valueBytes.Store(0)
			replica.env.InjectedLag.Store(time.Hour)
			time.Sleep(2 * time.Second)
			require.Equal(t, "source", cache.follower.GetUpstream().Name, name)
			require.InDelta(t, test.expectedCount, cache.countAdvances(), 1, name)
			for range 10 {
				time.Sleep(33 * time.Millisecond)
				ctx, cancel := context.WithTimeout(t.Context(), 15*time.Millisecond)
				require.True(t, cache.tracker.WaitForPosition(ctx, c.source.tracker.Load().Position), name)
				cancel()
			}
			time.Sleep(time.Minute)
			require.InDelta(t, 50, cache.countAdvances(), 1, "%s: the avoidance has ended", name)
		})
	}
}

func TestDisplacedBypassStreamReturnsToItsLocalMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, replica, cache := startBypassStream(t, freshness.PaceRead, "")
		cache.stop()
		distant := c.startRelay("distant", c.source)
		members := []topology.Node{c.source.env.Self, distant.env.Self}
		members[0].Role, members[1].Role, members[1].Region = topology.RoleSource, topology.RoleSource, "distant"
		cache.follower = c.newFollower(cache, stream.ResetToPosition)
		cache.follower.ListCandidates = func() []stream.Candidate {
			return stream.NewCandidates(append(members, replica.env.Self))
		}
		testenv.Serve(t, cache.env, cache.follower.Run)
		c.valueBytes.Store(40_000)
		time.Sleep(time.Second)
		require.Equal(t, "replica", cache.follower.GetUpstream().Name)
		c.valueBytes.Store(0)
		c.setCacheLink("source", simnet.Link{IsCut: true})
		replica.env.InjectedLag.Store(time.Hour)
		time.Sleep(2 * time.Second)
		c.setCacheLink("source", simnet.Link{})
		require.Equal(t, []string{"distant", "source"}, cache.listUpstreams(5*time.Second))
	})
}

func TestLaggingHeadGetsChangesWithWatermarks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		head := c.newRelay("head", 0)
		head.env.Self.IsHead = true
		follower := c.newFollower(head, stream.ResetToPosition, c.source)
		follower.Request.NeedsEveryTick = true
		testenv.Serve(t, head.env, follower.Run)
		head.env.InjectedLag.Store(2 * time.Second)
		time.Sleep(5 * time.Second)
		require.InDelta(t, 10, head.countAdvances(), 1)
		head.env.InjectedLag.Store(0)
		time.Sleep(400 * time.Millisecond)
		require.InDelta(t, 50, head.countAdvances(), 1)
	})
}

func TestDemandPassesThroughEveryHop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		leaf := c.startWithLongIntervals("lower", "other", c.startWithLongIntervals("upper", "other", c.first))
		for range 50 {
			time.Sleep(33 * time.Millisecond)
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Millisecond)
			require.True(t, leaf.tracker.WaitForPosition(ctx, c.source.tracker.Load().Position))
			cancel()
		}

		leaf.tracker.RequestPosition(freshness.MaxCommitIndex)
		require.InDelta(t, 50, leaf.countAdvances(), 2)
		time.Sleep(time.Second)
		require.InDelta(t, 10, leaf.countAdvances(), 1, "a position that the source never reaches must not be demanded for good")
	})
}

func TestIdleStreamEjectsWithinHalfTheTightestBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		leaf := c.startWithLongIntervals("lower", "other", c.first, c.second)
		require.Equal(t, "first", leaf.follower.GetUpstream().Name)
		c.first.env.InjectedLag.Store(time.Minute)
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			require.Less(t, leaf.computeAge(), time.Second)
		}
	})
}

func TestLargeFramesNeedNoLongerLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The log holds 10 ms of changes, and a watermark is due every 100 ms.
		c := &tree{t: t, network: simnet.New(), logBytes: 12_000}
		source, r := c.newRelay("source", 1), c.newRelay("replica", 0)
		testenv.Serve(t, source.env, func(ctx context.Context) error {
			for index := freshness.CommitIndex(2); watch.Sleep(ctx, time.Millisecond); index++ {
				source.Append(change.Segment{From: index - 1, Through: index, Changes: change.Batch(nil).AppendSet(index, []byte("a:b"), make([]byte, 1000))})
				source.tracker.Advance(index, freshness.Watermark{Index: index, Moment: freshness.NewMoment(source.env.Clock.Now()), ID: uint64(index)})
			}
			return nil
		})
		follower := c.newFollower(r, stream.ResetToPosition, source)
		testenv.Serve(t, r.env, follower.Run)
		time.Sleep(time.Second)
		require.InDelta(t, 10, r.countAdvances(), 1)
		require.EqualValues(t, 1, r.resetCount.Load())
	})
}

func TestPaceFollowsTheReadersThroughEveryHop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		leaf := c.newRelay("cache", 0)
		leaf.env.Self.Role = topology.RoleCache
		leaf.follower = c.newFollower(leaf, stream.ResetToPosition, c.first)
		leaf.follower.Request.NeedsEveryTick = true
		testenv.Serve(t, leaf.env, leaf.follower.Run)
		requirePace := func(pace freshness.Pace, advanceCount int, maxAge time.Duration) {
			t.Helper()
			require.Equal(t, max(pace, freshness.PaceRead), c.source.tracker.GetPace(c.source.env.Clock.Now()))
			require.InDelta(t, advanceCount, leaf.countAdvances(), 1)
			for range 100 {
				time.Sleep(3 * time.Millisecond)
				require.Less(t, leaf.computeAge(), maxAge)
			}
		}
		time.Sleep(10 * time.Second)
		requirePace(freshness.PaceIdle, 10, 130*time.Millisecond)
		leaf.tracker.RequestPace(freshness.PaceRead, leaf.env.Clock.Now(), 3*time.Second)
		time.Sleep(20 * time.Millisecond)
		requirePace(freshness.PaceRead, 50, 130*time.Millisecond)
		leaf.tracker.RequestPace(freshness.PaceWatch, leaf.env.Clock.Now(), 3*time.Second)
		time.Sleep(time.Millisecond)
		requirePace(freshness.PaceWatch, 50, 130*time.Millisecond)
		leaf.tracker.RequestPace(freshness.PaceTight, leaf.env.Clock.Now(), 3*time.Second)
		time.Sleep(20 * time.Millisecond)
		requirePace(freshness.PaceTight, 50, 70*time.Millisecond)
		time.Sleep(10 * time.Second)
		requirePace(freshness.PaceIdle, 10, 130*time.Millisecond)
	})
}
