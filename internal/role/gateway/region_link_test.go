package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	linkBytesPerSecond = 1_000_000
	limitedRegion      = "r2"
	linkCommitInterval = 20 * time.Millisecond
)

var limitedGateways = []string{"gateway-r2-0", "gateway-r2-1"}

// linkCluster has the source, two gateways and a replica in r1. Behind a link of linkBytesPerSecond, limitedRegion has
// a member, two gateways, three replicas and six caches.
type linkCluster struct {
	*cluster
	link *testenv.SharedLink
	// loadPercent is the share of the link that one copy of the changes takes.
	loadPercent atomic.Int64
}

func startLinkCluster(t *testing.T, loadPercent int64) *linkCluster {
	c := &linkCluster{cluster: &cluster{nodes: map[string]*testNode{}}, link: testenv.NewSharedLink(linkBytesPerSecond)}
	c.Cluster = testenv.NewCluster(t)
	c.loadPercent.Store(loadPercent)
	roles := []topology.Role{topology.RoleSource, topology.RoleGateway, topology.RoleReplica, topology.RoleCache}
	for regionIndex, nodeCounts := range [][]int{{1, 2, 1, 0}, {1, 2, 3, 6}} {
		region := fmt.Sprint("r", regionIndex+1)
		for roleIndex, role := range roles {
			for i := range nodeCounts[roleIndex] {
				c.AddNode(fmt.Sprintf("%s-%s-%d", role, region, i), role, region)
			}
		}
	}
	c.SetRoundTrips(60 * time.Millisecond)
	for _, node := range c.Placement.Nodes {
		if started := c.startLinkNode(node.Name); node.Role == topology.RoleCache {
			c.caches = append(c.caches, started)
		}
	}
	time.Sleep(15 * time.Second)
	require.Less(t, c.measureCacheAge(), 400*time.Millisecond)
	return c
}

func (c *linkCluster) startLinkNode(name string) *testNode {
	env, runInjector := c.NewEnvironmentWithFaults(name)
	if env.Self.Region == limitedRegion {
		c.link.LimitInput(env, c.Placement.SelectNodes(func(node *topology.Node) bool { return node.Region != limitedRegion })...)
	}
	n := &testNode{env: env, recentLog: &recentLog{Tail: change.NewTail(0, maxLogBytes), tracker: freshness.NewTracker(0)}}
	run, leader := func(ctx context.Context) error { return c.commitLoad(ctx, n) }, c.Placement.Nodes[0]
	if env.Self.Role == topology.RoleGateway {
		g := New(env)
		n.recentLog, n.follower, run = g.log, g.follower, g.Run
	} else {
		serving.RegisterReadService(env, streaming.NewPublisher(env, func(*stream.Request) (stream.Feed, error) { return n, nil }), nil)
	}
	if n.follower == nil && name != leader.Name {
		pool := routing.NewPool(env.Endpoint, wire.ServiceRead, env.Clock)
		c.T.Cleanup(pool.Close)
		n.follower = streaming.NewFollower(env, pool, stream.FollowerOptions{
			Request: stream.Request{Filter: change.Filter{Slots: keyspace.AllSlots}, Reset: stream.ResetToPosition},
			ListCandidates: func() []stream.Candidate {
				if env.Self.Role == topology.RoleSource {
					return []stream.Candidate{{Node: leader}}
				}
				return streaming.ListBaseCandidates(env, keyspace.AllSlots)
			},
			GetBudget: func() time.Duration { return env.Config.Load().Paths[0].Limits.Budget },
			Sink:      n, Tracker: n.tracker,
		})
		run = n.follower.Run
	}
	c.nodes[name], n.stop = n, testenv.Serve(c.T, env, run, runInjector)
	return n
}

func (c *linkCluster) commitLoad(ctx context.Context, n *testNode) error {
	for index := freshness.CommitIndex(1); watch.Sleep(ctx, linkCommitInterval); index++ {
		value := make([]byte, c.loadPercent.Load()*linkBytesPerSecond/100/int64(time.Second/linkCommitInterval))
		n.Append(change.Segment{From: index - 1, Through: index, Changes: change.Batch(nil).AppendSet(index, []byte("price:a"), value)})
		n.tracker.Advance(index, freshness.Watermark{Index: index, Moment: freshness.NewMoment(n.env.Clock.Now()), ID: uint64(index)})
	}
	return nil
}

func (c *linkCluster) measureCacheAge() (maxAge time.Duration) {
	for _, cache := range c.caches {
		maxAge = max(maxAge, cache.computeAge())
	}
	return maxAge
}

// countCopies returns the number of streams on the link.
func (c *linkCluster) countCopies() (copyCount int) {
	for _, n := range c.nodes {
		if n.env.Self.Region != limitedRegion {
			continue
		}
		if upstream := n.follower.GetUpstream(); upstream != nil && upstream.Region != limitedRegion {
			copyCount++
		}
	}
	return copyCount
}

// requireLimits checks the copies on the link and the age of the caches throughout duration.
func (c *linkCluster) requireLimits(duration time.Duration, maxCopyCount int, maxAge time.Duration) {
	c.T.Helper()
	for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(50 * time.Millisecond) {
		require.LessOrEqual(c.T, c.countCopies(), maxCopyCount, "after %v", time.Since(startedAt))
		require.Less(c.T, c.measureCacheAge(), maxAge, "after %v", time.Since(startedAt))
	}
}

func TestRegionCatchesUpAfterBurstAboveItsLink(t *testing.T) {
	const burstPercent, burstDuration = 150, 5 * time.Second
	for _, loadPercent := range []int64{25, 45, 70} {
		t.Run(fmt.Sprint("load=", loadPercent), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startLinkCluster(t, loadPercent)
				c.loadPercent.Store(burstPercent)
				// These are the member and the first gateway.
				const maxCopyCount = 2
				c.requireLimits(burstDuration, maxCopyCount, time.Minute)
				c.loadPercent.Store(loadPercent)
				endedAt, minDuration := time.Now(), burstDuration*(burstPercent-100)/time.Duration(100-loadPercent)
				for c.measureCacheAge() > 400*time.Millisecond {
					c.requireLimits(100*time.Millisecond, maxCopyCount, 10*time.Second)
					require.Less(t, time.Since(endedAt), minDuration+2*time.Second)
				}
				time.Sleep(2 * time.Second)
				c.requireLimits(10*time.Second, 1, 400*time.Millisecond)
			})
		})
	}
}

func TestOneReplicaFeedsRegionWithoutGateways(t *testing.T) {
	for name, injectFault := range map[string]func(c *linkCluster) (heal func()){
		"killed": func(c *linkCluster) func() {
			for _, name := range limitedGateways {
				c.nodes[name].stop()
			}
			return func() {
				for _, name := range limitedGateways {
					c.startLinkNode(name)
				}
			}
		},
		"silent": func(c *linkCluster) func() {
			c.PartitionNodes(limitedGateways...)
			return c.HealFaults
		},
		"lagging": func(c *linkCluster) func() {
			c.setLag(limitedGateways, 3*time.Second)
			return func() { c.setLag(limitedGateways, 0) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startLinkCluster(t, 25)
				heal := injectFault(c)
				c.requireLimits(10*time.Second, 2, 1250*time.Millisecond)
				heal()
				c.requireLimits(10*time.Second, 2, 1250*time.Millisecond)
				c.requireLimits(5*time.Second, 1, 400*time.Millisecond)
			})
		})
	}
}

func TestCachesCrossRegionsPastLaggingGatewaysAndReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLinkCluster(t, 5)
		c.setLag(append([]string{"replica-r2-0", "replica-r2-1", "replica-r2-2"}, limitedGateways...), 8*time.Second)
		// The tightest budget less its delivery reserve is 1.75 s.
		c.requireLimits(20*time.Second, len(c.nodes), 1750*time.Millisecond)
	})
}

func TestGatewaysCrossRegionsPastLaggingMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLinkCluster(t, 25)
		c.setLag([]string{"source-r2-0"}, 8*time.Second)
		c.requireLimits(20*time.Second, 2, 1250*time.Millisecond)
	})
}

func TestUpstreamsFormNoCycleWhileOnlyReplicasReachOtherRegions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLinkCluster(t, 5)
		isolatedNames := append([]string{"source-r2-0"}, limitedGateways...)
		c.DelayLinks([]string{"source-r1-0", "gateway-r1-0", "gateway-r1-1", "replica-r1-0"}, isolatedNames, fault.Delay{Duration: time.Hour})
		time.Sleep(5 * time.Second)
		c.requireLimits(20*time.Second, 1, 400*time.Millisecond)

		c.HealFaults()
		time.Sleep(15 * time.Second)
		for name, n := range c.nodes {
			switch n.env.Self.Role {
			case topology.RoleGateway:
				require.Equal(t, topology.RoleSource, n.follower.GetUpstream().Role, name)
			case topology.RoleReplica:
				require.Equal(t, topology.RoleGateway, n.follower.GetUpstream().Role, name)
			}
		}
		c.requireLimits(time.Second, 1, 400*time.Millisecond)
	})
}
