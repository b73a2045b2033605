package stream_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// budget is looser than the tightest path of the default configuration, which decides ejection.
const budget = 4 * time.Second

// relay is a node that keeps its stream in memory and serves it on.
type relay struct {
	*change.Tail
	clock                               *freezingClock
	env                                 *environment.Environment
	tracker                             *freshness.Tracker
	follower                            *stream.Follower
	publisher                           *stream.Publisher
	stop                                func()
	resetIndex                          freshness.CommitIndex
	resetCount, changeCount, applyDelay atomic.Int64
}

func (r *relay) GetTracker() *freshness.Tracker { return r.tracker }

func (*relay) OpenSnapshot(change.Filter) (change.Snapshot, error) { return nil, errors.ErrUnsupported }

func (r *relay) ApplySegment(segment change.Segment) error {
	time.Sleep(time.Duration(r.applyDelay.Load()))
	r.Append(segment)
	for range segment.Changes.All() {
		r.changeCount.Add(1)
	}
	return nil
}

func (r *relay) BeginReset(index freshness.CommitIndex) (change.Restore, error) {
	r.resetIndex = index
	return r, nil
}

func (*relay) AddRows(change.Batch) error { return nil }
func (*relay) Abort()                     {}

func (r *relay) Commit() error {
	r.Reset(r.resetIndex)
	r.resetCount.Add(1)
	return nil
}

func (r *relay) computeAge() time.Duration { return r.tracker.Load().ComputeAge(r.env.Clock.Now()) }

// tree is a source, two relays that follow it, and a leaf that prefers the first relay.
type tree struct {
	t                           *testing.T
	network                     *simnet.Network
	placement                   topology.Map
	source, first, second, leaf *relay
	// logBytes limits the log of each new relay.
	logBytes int
	// valueBytes is the size of each change of the source.
	valueBytes atomic.Int64
	// configVersion is that of each new watermark.
	configVersion atomic.Uint64
}

func (c *tree) newRelay(name string, position freshness.CommitIndex) *relay {
	c.placement.Nodes = append(c.placement.Nodes, testenv.NewNode(name, topology.RoleReplica))
	r := &relay{Tail: change.NewTail(position, c.logBytes), tracker: freshness.NewTracker(position), env: testenv.New(c.t, c.network.NewHost(name), c.placement.Clone(), name, config.Default())}
	r.clock = &freezingClock{Clock: r.env.Clock}
	r.env.Clock = r.clock
	publisher := streaming.NewPublisher(r.env, func(*stream.Request) (stream.Feed, error) { return r, nil })
	serving.RegisterReadService(r.env, publisher, nil)
	r.publisher = publisher
	return r
}

func (c *tree) newFollower(r *relay, reset stream.ResetMode, upstreams ...*relay) *stream.Follower {
	var candidates []stream.Candidate
	for _, upstream := range upstreams {
		candidates = append(candidates, stream.Candidate{Node: upstream.env.Self, IsFallback: len(upstreams) > 1 && upstream == c.source})
	}
	pool := routing.NewPool(r.env.Endpoint, wire.ServiceRead, r.env.Clock)
	c.t.Cleanup(pool.Close)
	return streaming.NewFollower(r.env, pool, stream.FollowerOptions{
		Request:        stream.Request{Filter: change.Filter{Slots: keyspace.AllSlots}, Reset: reset},
		ListCandidates: func() []stream.Candidate { return candidates },
		GetBudget:      func() time.Duration { return budget },
		Sink:           r, Tracker: r.tracker,
	})
}

func (c *tree) startRelay(name string, upstreams ...*relay) *relay {
	r := c.newRelay(name, 0)
	r.follower = c.newFollower(r, stream.ResetToPosition, upstreams...)
	r.follower.Request.NeedsEveryTick = true
	r.stop = testenv.Serve(c.t, r.env, r.follower.Run)
	time.Sleep(time.Second)
	return r
}

func startSource(t *testing.T, wrapFeed func(stream.Feed) stream.Feed) *tree {
	c := &tree{t: t, network: simnet.New(), logBytes: 1 << 20}
	c.source = c.newRelay("source", 1)
	c.source.tracker.IssuerClock = c.source.clock
	c.source.tracker.FindSettings = func(freshness.Moment) (freshness.SettingsVersion, error) {
		return freshness.SettingsVersion{Config: c.configVersion.Load()}, nil
	}
	c.source.publisher.BypassLimiter = exhaustedLimiter{}
	c.source.publisher.FindFeed = func(*stream.Request) (stream.Feed, error) { return wrapFeed(c.source), nil }
	c.source.stop = testenv.Serve(t, c.source.env, func(ctx context.Context) error {
		for index := freshness.CommitIndex(2); watch.Sleep(ctx, 20*time.Millisecond); index++ {
			c.source.Append(change.Segment{From: index - 1, Through: index, Changes: change.Batch(nil).AppendSet(index, []byte("a:b"), make([]byte, c.valueBytes.Load()))})
			c.source.tracker.IssueWatermark(index, freshness.NewMoment(c.source.env.Clock.Now()))
		}
		return nil
	})
	return c
}

func startTree(t *testing.T) *tree {
	c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
	c.first, c.second = c.startRelay("first", c.source), c.startRelay("second", c.source)
	c.leaf = c.startRelay("leaf", c.first, c.second, c.source)
	return c
}

// requireLeaf waits for duration, and checks the leaf's upstream and that it has missed no change.
func (c *tree) requireLeaf(duration time.Duration, expectedUpstream string) {
	c.t.Helper()
	time.Sleep(duration)
	synctest.Wait()
	require.Equal(c.t, expectedUpstream, c.leaf.follower.GetUpstream().Name)
	require.EqualValues(c.t, 1, c.leaf.resetCount.Load())
	from, through := c.leaf.GetBounds()
	require.EqualValues(c.t, through-from, c.leaf.changeCount.Load())
}

func TestFollowerEjectsLaggingUpstreamAndReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		c.requireLeaf(0, "first")
		require.Less(t, c.leaf.computeAge(), 100*time.Millisecond)
		c.first.env.InjectedLag.Store(8 * time.Second)
		c.requireLeaf(700*time.Millisecond, "second")
		require.Less(t, c.leaf.computeAge(), 100*time.Millisecond)
		c.first.env.InjectedLag.Store(0)
		c.requireLeaf(500*time.Millisecond, "first")

		for range 5 {
			c.first.env.InjectedLag.Store(8 * time.Second)
			c.requireLeaf(700*time.Millisecond, "second")
			c.first.env.InjectedLag.Store(0)
			time.Sleep(time.Second)
		}
		c.requireLeaf(0, "second")
		c.requireLeaf(5*time.Second, "first")
	})
}

func TestFollowerReturnsAfterFetchingLastChangeWhenAllLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		c.first.env.InjectedLag.Store(8 * time.Second)
		time.Sleep(30 * time.Millisecond)
		c.second.env.InjectedLag.Store(7500 * time.Millisecond)
		var names []string
		for range 400 {
			time.Sleep(50 * time.Millisecond)
			synctest.Wait()
			names = append(names, c.leaf.follower.GetUpstream().Name)
		}
		require.Equal(t, []string{"first", "second", "first"}, slices.Compact(names))
	})
}

func TestFollowerKeepsUpstreamWhenAllLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		// Both relays must stop at one position, or the leaf fetches the last change from the other.
		synctest.Wait()
		c.first.env.InjectedLag.Store(8 * time.Second)
		c.second.env.InjectedLag.Store(7500 * time.Millisecond)
		for range 100 {
			c.requireLeaf(200*time.Millisecond, "first")
		}
		require.InDelta(t, 8100*time.Millisecond, c.leaf.computeAge(), float64(100*time.Millisecond))
	})
}

func TestFollowerUsesFallbackOnlyWithoutOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		c.first.stop()
		c.requireLeaf(50*time.Millisecond, "second")
		c.second.stop()
		c.requireLeaf(200*time.Millisecond, "source")
	})
}

func TestAgeGrowsWhileSourceIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		c.source.stop()
		time.Sleep(19 * time.Second)
		for _, r := range []*relay{c.startRelay("late", c.first), c.leaf} {
			require.InDelta(t, 20150*time.Millisecond, r.computeAge(), float64(150*time.Millisecond))
		}
	})
}

func TestFollowerTriesEveryLogBeforeGivingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		require.ErrorIs(t, c.newFollower(c.newRelay("behind", 2), stream.ResetNever, c.leaf, c.second).Run(t.Context()), change.ErrTruncated)

		r := c.newRelay("resuming", 2)
		testenv.Serve(t, r.env, c.newFollower(r, stream.ResetToPosition, c.leaf, c.first).Run)
		time.Sleep(time.Second)
		require.Greater(t, r.changeCount.Load(), int64(150))
		require.Zero(t, r.resetCount.Load())
	})
}

func TestContendedSinkKeepsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		// Each call takes as long as five frames take to arrive.
		c.leaf.applyDelay.Store(int64(100 * time.Millisecond))
		c.requireLeaf(10*time.Second, "first")
		require.Less(t, c.leaf.computeAge(), 300*time.Millisecond)
	})
}

func TestFollowerStaysWithLocalUpstreamThatCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		c.second.env.Self.Region = "r2"
		r := c.startRelay("local", c.first, c.second)
		c.first.env.InjectedLag.Store(20 * time.Second)
		c.second.env.InjectedLag.Store(20 * time.Second)
		time.Sleep(25 * time.Second)
		for lag := 20 * time.Second; lag > 0; lag -= 500 * time.Millisecond {
			c.first.env.InjectedLag.Store(lag - 500*time.Millisecond)
			c.second.env.InjectedLag.Store(max(0, 2*lag-21*time.Second))
			time.Sleep(100 * time.Millisecond)
			require.Equal(t, "first", r.follower.GetUpstream().Name)
		}
	})
}

func TestFollowerBrieflyWaitsForItsRegionAfterOutage(t *testing.T) {
	for localDelay, expectedUpstream := range map[time.Duration]string{400 * time.Millisecond: "first", time.Minute: "second"} {
		synctest.Test(t, func(t *testing.T) {
			c := startTree(t)
			c.second.env.Self.Region = "r2"
			down := c.startRelay("down", c.source)
			down.stop()
			r := c.startRelay("local", down, c.first, c.second)
			time.Sleep(time.Second)
			c.first.env.InjectedLag.Store(time.Minute)
			c.second.env.InjectedLag.Store(time.Minute)
			time.Sleep(20 * time.Second)
			c.second.env.InjectedLag.Store(0)
			defer time.AfterFunc(localDelay, func() { c.first.env.InjectedLag.Store(0) }).Stop()
			for endedAt := time.Now(); r.computeAge() > time.Second; time.Sleep(time.Millisecond) {
				require.Less(t, time.Since(endedAt), 1200*time.Millisecond)
			}
			require.Equal(t, expectedUpstream, r.follower.GetUpstream().Name)
		})
	}
}

func TestFollowerLeavesSilentMemberBeforeAnotherIsYounger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		synctest.Wait()
		c.first.env.Self.Role, c.second.env.Self.Role = topology.RoleSource, topology.RoleSource
		r := c.startRelay("subscriber", c.first, c.second)
		c.source.stop()
		time.Sleep(50 * time.Millisecond)
		require.Equal(t, "first", r.follower.GetUpstream().Name)
		c.network.SetLinks([]string{"first", "subscriber"}, func(_, _ string) simnet.Link { return simnet.Link{IsCut: true} })
		time.Sleep(450 * time.Millisecond)
		require.Equal(t, "second", r.follower.GetUpstream().Name)
	})
}

func TestLastChangesSpreadWhileSourceIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		r := c.newRelay("storing", c.first.tracker.Load().Position)
		testenv.Serve(t, r.env, c.newFollower(r, stream.ResetToSnapshot, c.first, c.second).Run)
		time.Sleep(time.Second)
		c.source.stop()
		time.Sleep(100 * time.Millisecond)
		position := c.second.tracker.Load().Position
		c.second.Append(change.Segment{From: position, Through: position + 1})
		c.second.tracker.Advance(position+1, freshness.Watermark{})
		time.Sleep(time.Second)
		require.Equal(t, position+1, r.tracker.Load().Position)
	})
}

// exhaustedLimiter admits every bypass stream, and gives it no bandwidth.
type exhaustedLimiter struct{}

func (exhaustedLimiter) CheckCapacity(time.Duration, bool) error { return nil }

func (exhaustedLimiter) OpenThrottle(time.Duration) (stream.Throttle, func()) {
	return func(ctx context.Context, _ int) (bool, error) {
		<-ctx.Done()
		return true, ctx.Err()
	}, func() {}
}

func TestStarvedBypassIsNoWorseThanLaggingUpstream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		const lag = 3 * time.Second
		r := c.newRelay("bypassing", 0)
		r.env.Self.Role = topology.RoleCache
		follower := c.newFollower(r, stream.ResetToPosition)
		follower.ListCandidates = func() []stream.Candidate {
			return stream.NewCandidates([]topology.Node{c.source.env.Self, c.first.env.Self})
		}
		testenv.Serve(t, r.env, follower.Run)
		time.Sleep(time.Second)
		c.first.env.InjectedLag.Store(lag)
		for range 200 {
			time.Sleep(100 * time.Millisecond)
			require.Less(t, r.computeAge(), 3*lag/2)
		}
	})
}

// closedLimiter has recently lost its streams to a shortage.
type closedLimiter struct{ slowLimiter }

func (closedLimiter) CheckCapacity(_ time.Duration, isStale bool) error {
	if !isStale {
		return errors.New("no bandwidth")
	}
	return nil
}

func TestBypassStreamPastItsBudgetAsksAsStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		c.source.publisher.BypassLimiter = closedLimiter{slowLimiter{1 << 30}}
		replica, r := c.startRelay("replica", c.source), c.newRelay("cache", 0)
		r.env.Self.Role = topology.RoleCache
		follower := c.newFollower(r, stream.ResetToPosition, replica, c.source)
		testenv.Serve(t, r.env, follower.Run)
		time.Sleep(time.Second)
		replica.stop()
		time.Sleep(follower.GetBudget() / 2)
		require.Nil(t, follower.GetUpstream())
		time.Sleep(follower.GetBudget())
		require.Less(t, r.computeAge(), 300*time.Millisecond)
	})
}

// slowLimiter admits every bypass stream, and gives it bytesPerSecond.
type slowLimiter struct{ bytesPerSecond int }

func (slowLimiter) CheckCapacity(time.Duration, bool) error { return nil }

func (l slowLimiter) OpenThrottle(time.Duration) (stream.Throttle, func()) {
	return func(ctx context.Context, byteCount int) (bool, error) {
		delay := time.Duration(byteCount) * time.Second / time.Duration(l.bytesPerSecond)
		watch.Sleep(ctx, delay)
		return delay > 2*time.Millisecond, ctx.Err()
	}, func() {}
}

func TestFeedAboveBypassBandwidthMovesToReplica(t *testing.T) {
	for _, bytesPerSecond := range []int{500_000, 1_200_000, 1_800_000} {
		synctest.Test(t, func(t *testing.T) {
			c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
			c.logBytes = 16 << 20
			var nodes []topology.Node
			for i := range 5 {
				member := c.newRelay(fmt.Sprint("member-", i), 0)
				member.env.Self.Role, member.publisher.BypassLimiter = topology.RoleSource, slowLimiter{bytesPerSecond}
				testenv.Serve(t, member.env, c.newFollower(member, stream.ResetToPosition, c.source).Run)
				nodes = append(nodes, member.env.Self)
			}
			nodes = append(nodes, c.startRelay("replica", c.source).env.Self)
			r := c.newRelay("cache", 0)
			r.env.Self.Role = topology.RoleCache
			follower := c.newFollower(r, stream.ResetToPosition)
			follower.ListCandidates = func() []stream.Candidate { return stream.NewCandidates(nodes) }
			testenv.Serve(t, r.env, follower.Run)
			time.Sleep(time.Second)
			// The feed has 2 MB/s.
			c.valueBytes.Store(40_000)
			for range 120 {
				time.Sleep(100 * time.Millisecond)
				require.Less(t, r.computeAge(), time.Second, "bytesPerSecond=%d", bytesPerSecond)
			}
		})
	}
}

// The tightest budget less its delivery reserve is 1.75 s.
func TestStoppedStreamCrossesGapWithinBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		c.first.env.InjectedLag.Store(time.Minute)
		time.Sleep(100 * time.Millisecond)
		synctest.Wait()
		c.second.Reset(c.second.tracker.Load().Position)
		for range 40 {
			time.Sleep(100 * time.Millisecond)
			require.Less(t, c.leaf.computeAge(), 1750*time.Millisecond)
		}
	})
}

func TestAgeDuringCatchUpIsThatOfTheAppliedChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		c.logBytes = 64 << 20
		c.first = c.startRelay("first", c.source)
		time.Sleep(time.Second)
		r := c.newRelay("far", c.first.tracker.Load().Position)
		c.valueBytes.Store(200 << 10)
		time.Sleep(time.Second)
		c.valueBytes.Store(0)
		burstEnd := c.first.tracker.Load().Position
		c.network.SetLinks([]string{"first", "far"}, func(_, _ string) simnet.Link { return simnet.Link{Delay: 40 * time.Millisecond} })
		testenv.Serve(t, r.env, c.newFollower(r, stream.ResetNever, c.first).Run)
		time.Sleep(time.Second)
		progress := r.tracker.Load()
		require.Less(t, progress.Position, burstEnd)
		trueAge := time.Duration(c.source.tracker.Load().Position-progress.Position) * 20 * time.Millisecond
		require.GreaterOrEqual(t, r.computeAge(), trueAge)
		require.Less(t, r.computeAge(), trueAge+200*time.Millisecond)
	})
}

func TestLargeTransactionCrossesSlowLinkOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		c.logBytes = 64 << 20
		c.first, c.second = c.startRelay("first", c.source), c.startRelay("second", c.source)
		// The socket buffers limit these links to about 3 MB/s, so the transaction takes over 4 s.
		c.network.SetLinks([]string{"first", "second", "leaf"}, func(_, _ string) simnet.Link { return simnet.Link{Delay: 80 * time.Millisecond} })
		c.leaf = c.startRelay("leaf", c.first, c.second)
		c.requireLeaf(time.Second+time.Millisecond, "first")
		c.valueBytes.Store(14 << 20)
		time.Sleep(20 * time.Millisecond)
		c.valueBytes.Store(0)
		for range 60 {
			c.requireLeaf(100*time.Millisecond, "first")
		}
		require.Less(t, c.leaf.computeAge(), 300*time.Millisecond)
	})
}
