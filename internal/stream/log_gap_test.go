package stream_test

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// feedWithGap lacks the segment that follows gapIndex.
type feedWithGap struct {
	stream.Feed
	gapIndex freshness.CommitIndex
}

func (f feedWithGap) ReadChanges(after freshness.CommitIndex, visit func(change.Segment) bool) error {
	var gapErr error
	err := f.Feed.ReadChanges(after, func(segment change.Segment) bool {
		if segment.From <= f.gapIndex && f.gapIndex < segment.Through {
			gapErr = change.ErrTruncated
		}
		return gapErr == nil && visit(segment)
	})
	return cmp.Or(err, gapErr)
}

func TestFollowerPassesGapInsideUpstreamLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		upstream := c.newRelay("upstream", 2)
		upstream.publisher.FindFeed = func(*stream.Request) (stream.Feed, error) { return feedWithGap{Feed: upstream, gapIndex: 10}, nil }
		require.NoError(t, c.source.ReadChanges(2, func(segment change.Segment) bool {
			upstream.Append(segment)
			upstream.tracker.Advance(segment.Through, freshness.Watermark{})
			return true
		}))
		testenv.Serve(t, upstream.env, c.newFollower(upstream, stream.ResetNever, c.source).Run)

		r := c.newRelay("behind", 2)
		testenv.Serve(t, r.env, c.newFollower(r, stream.ResetToPosition, upstream).Run)
		time.Sleep(time.Second)
		require.EqualValues(t, 1, r.resetCount.Load())
		require.Less(t, r.computeAge(), 100*time.Millisecond)
	})
}

// Each layer learns of a gap only when its upstream has reset, so the delays of the layers add up.
func TestGapCrossesSixLayersWithinLagThreshold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feedWithGap{Feed: feed, gapIndex: 400} })
		last := c.source
		for i := range 6 {
			last = c.startRelay(fmt.Sprint("layer-", i), last)
		}
		for range 400 {
			time.Sleep(10 * time.Millisecond)
			require.Less(t, last.computeAge(), streaming.ComputeEjectionThreshold(config.Default()))
		}
		require.EqualValues(t, 2, last.resetCount.Load())
	})
}

func TestStarvedStreamThatLosesItsLogResetsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		c.logBytes = 16 << 10
		member, replica := c.startRelay("member", c.source), c.startRelay("replica", c.source)
		member.publisher.BypassLimiter = slowLimiter{48 << 10}
		nodes := []topology.Node{member.env.Self, replica.env.Self}
		nodes[0].Role = topology.RoleSource
		builder := c.newRelay("builder", 0)
		builder.env.Self.Role = topology.RoleView
		follower := c.newFollower(builder, stream.ResetToPosition)
		follower.ListCandidates = func() []stream.Candidate { return stream.NewCandidates(nodes) }
		testenv.Serve(t, builder.env, follower.Run)
		cache := c.startRelay("cache", builder)
		time.Sleep(time.Millisecond)
		require.Equal(t, "member", follower.GetUpstream().Name)
		// The first transaction waits 400 ms for bandwidth, and the next two replace it in every log.
		c.valueBytes.Store(20_000)
		time.Sleep(60 * time.Millisecond)
		c.valueBytes.Store(0)
		for range 200 {
			time.Sleep(10 * time.Millisecond)
			require.Less(t, cache.computeAge(), 300*time.Millisecond)
		}
		require.EqualValues(t, 2, cache.resetCount.Load())
	})
}

func TestResetWaitsForFailedUpstreamThatHasLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shouldFail atomic.Bool
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		c.first, c.second = c.startRelay("first", c.source), c.startRelay("second", c.source)
		c.first.publisher.FindFeed = func(*stream.Request) (stream.Feed, error) {
			if shouldFail.Swap(false) {
				return nil, errors.New("injected failure")
			}
			return c.first, nil
		}
		c.second.publisher.FindFeed = func(request *stream.Request) (stream.Feed, error) {
			return feedWithGap{Feed: c.second, gapIndex: request.From}, nil
		}
		// The delay lets the second relay advance past the leaf before it reports its status.
		c.network.SetLinks([]string{"second", "leaf"}, func(_, _ string) simnet.Link { return simnet.Link{Delay: 30 * time.Millisecond} })
		c.leaf = c.startRelay("leaf", c.first, c.second)
		shouldFail.Store(true)
		c.requireLeaf(time.Second, "first")
		require.False(t, shouldFail.Load())
	})
}

func TestStreamThatEveryMemberThrottlesRecovers(t *testing.T) {
	for _, hasReplica := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
			var nodes []topology.Node
			for i := range 3 {
				member := c.startRelay(fmt.Sprint("member-", i), c.source)
				member.publisher.BypassLimiter = slowLimiter{16 << 10}
				nodes = append(nodes, member.env.Self)
				nodes[i].Role = topology.RoleSource
			}
			if c.logBytes = 16 << 10; hasReplica {
				nodes = append(nodes, c.startRelay("replica", c.source).env.Self)
			}
			cache := c.newRelay("cache", 0)
			cache.env.Self.Role = topology.RoleCache
			follower := c.newFollower(cache, stream.ResetToPosition)
			follower.ListCandidates = func() []stream.Candidate { return stream.NewCandidates(nodes) }
			testenv.Serve(t, cache.env, follower.Run)
			time.Sleep(time.Second)
			// A transaction waits over 1 s for the bandwidth of any member, and the replica's log cannot hold two.
			c.valueBytes.Store(20_000)
			time.Sleep(60 * time.Millisecond)
			c.valueBytes.Store(0)
			time.Sleep(10 * time.Second)
			require.Less(t, cache.computeAge(), 300*time.Millisecond, "hasReplica=%t", hasReplica)
		})
	}
}
