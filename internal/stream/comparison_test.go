package stream_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// startCache starts a cache that prefers the first relay, and whose reads wait for the source's position.
func (c *tree) startCache() *relay {
	r := c.newRelay("cache", 0)
	r.env.Self.Role = topology.RoleCache
	r.follower = c.newFollower(r, stream.ResetToPosition, c.first, c.second)
	testenv.Serve(c.t, r.env, r.follower.Run, func(ctx context.Context) error {
		for watch.Sleep(ctx, 7*time.Millisecond) {
			r.tracker.RequestPosition(c.source.tracker.Load().Position)
		}
		return nil
	})
	time.Sleep(time.Second)
	return r
}

// listUpstreams returns the upstreams of the next duration, in their order.
func (r *relay) listUpstreams(duration time.Duration) (names []string) {
	for range duration / (50 * time.Millisecond) {
		time.Sleep(50 * time.Millisecond)
		if upstream := r.follower.GetUpstream(); upstream != nil {
			names = append(names, upstream.Name)
		}
	}
	return slices.Compact(names)
}

func (c *tree) setCacheLink(name string, link simnet.Link) {
	c.network.SetLinks([]string{name, "cache"}, func(_, _ string) simnet.Link { return link })
}

// interruptLink cuts the cache's link to name for duration, after each interval of about meanInterval, until stop.
func (c *tree) interruptLink(name string, duration, meanInterval time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	go func() {
		for random := rand.New(rand.NewPCG(1, 2)); watch.Sleep(ctx, meanInterval/2+time.Duration(random.Int64N(int64(meanInterval)))); {
			c.setCacheLink(name, simnet.Link{IsCut: true})
			watch.Sleep(ctx, duration)
			c.setCacheLink(name, simnet.Link{})
		}
	}()
	return cancel
}

func TestFollowerLeavesSlowerUpstreamUntilItRecovers(t *testing.T) {
	for name, startFault := range map[string]func(*tree) (stop func()){
		"slow":       func(c *tree) func() { return c.interruptLink("first", 20*time.Millisecond, 10*time.Millisecond) },
		"stuttering": func(c *tree) func() { return c.interruptLink("first", 67*time.Millisecond, 33*time.Millisecond) },
		"lossy":      func(c *tree) func() { return c.interruptLink("first", 200*time.Millisecond, 600*time.Millisecond) },
		"distant": func(c *tree) func() {
			c.setCacheLink("first", simnet.Link{Delay: 10 * time.Millisecond})
			return func() { c.setCacheLink("first", simnet.Link{}) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startTree(t)
				r := c.startCache()
				stop := startFault(c)
				require.Equal(t, []string{"first", "second"}, r.listUpstreams(3*time.Second))
				require.Equal(t, []string{"second"}, r.listUpstreams(30*time.Second))
				stop()
				require.Equal(t, []string{"second", "first"}, r.listUpstreams(10*time.Second))
			})
		})
	}
}

// The lagging relay answers its probation at once, so only the growing avoidance limits the returns.
func TestReturnsToLaggingUpstreamBecomeRare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		r := c.startCache()
		c.first.env.InjectedLag.Store(100 * time.Millisecond)
		require.Equal(t, []string{"first", "second"}, r.listUpstreams(time.Second))
		require.LessOrEqual(t, len(r.listUpstreams(time.Minute)), 7)
	})
}

func TestStreamWithoutReadsLeavesUpstreamThatReportsDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		r := c.newRelay("cache", 0)
		r.env.Self.Role = topology.RoleCache
		r.follower = c.newFollower(r, stream.ResetToPosition, c.first, c.second)
		testenv.Serve(t, r.env, r.follower.Run)
		require.Equal(t, []string{"first"}, r.listUpstreams(5*time.Second))
		c.first.applyDelay.Store(int64(50 * time.Millisecond))
		require.Equal(t, []string{"first", "second"}, r.listUpstreams(2*time.Second))
	})
}

func TestFollowerKeepsUpstreamWhenAllAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		r := c.startCache()
		for _, name := range []string{"first", "second"} {
			c.setCacheLink(name, simnet.Link{Delay: 5 * time.Millisecond, Jitter: 20 * time.Millisecond})
		}
		require.Equal(t, []string{"first"}, r.listUpstreams(time.Minute))
	})
}

func TestLimitedBypassStreamMovesBeforeItLags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		c.source.env.Self.Role, c.source.publisher.BypassLimiter = topology.RoleSource, slowLimiter{1_900_000}
		replica, r := c.startRelay("replica", c.source), c.newRelay("cache", 0)
		r.env.Self.Role = topology.RoleCache
		r.follower = c.newFollower(r, stream.ResetToPosition)
		r.follower.ListCandidates = func() []stream.Candidate {
			return stream.NewCandidates([]topology.Node{c.source.env.Self, replica.env.Self})
		}
		testenv.Serve(t, r.env, r.follower.Run)
		time.Sleep(time.Second)
		require.Equal(t, []string{"source"}, r.listUpstreams(time.Second))
		// The feed has 2 MB/s.
		c.valueBytes.Store(40_000)
		time.Sleep(200 * time.Millisecond)
		require.Equal(t, []string{"replica"}, r.listUpstreams(10*time.Second))
	})
}
