package gateway

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/environment"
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
	commitInterval = 5 * time.Millisecond
	paceDuration   = 80 * time.Second
)

// cluster has two regions, 60 ms apart, of two gateways each. The first also has the source, a head and the caches.
type cluster struct {
	*testenv.Cluster
	sourceLog *change.Tail
	nodes     map[string]*testNode
	caches    []*testNode
}

// testNode keeps its stream in memory, whatever its role.
type testNode struct {
	*recentLog
	env      *environment.Environment
	follower *stream.Follower
	stop     func()
	// transferCount counts the dials, reads and writes of the connections that the node has opened.
	resetCount, transferCount atomic.Int64
}

func (n *testNode) BeginReset(index freshness.CommitIndex) (change.Restore, error) {
	n.resetCount.Add(1)
	return n.recentLog.BeginReset(index)
}

func (n *testNode) computeAge() time.Duration { return n.tracker.Load().ComputeAge(n.env.Clock.Now()) }

type countingNetwork struct {
	wire.Network
	count *atomic.Int64
}

func (n countingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.count.Add(1)
	socket, err := n.Network.Dial(ctx, address)
	return countingConn{Conn: socket, count: n.count}, err
}

type countingConn struct {
	net.Conn
	count *atomic.Int64
}

func (c countingConn) Read(buffer []byte) (int, error) {
	c.count.Add(1)
	return c.Conn.Read(buffer)
}

func (c countingConn) Write(buffer []byte) (int, error) {
	c.count.Add(1)
	return c.Conn.Write(buffer)
}

var gatewayNames = []string{"gateway-0", "gateway-1", "gateway-2", "gateway-3"}

// runCluster runs test with the pace of caches that have no tight budget.
func runCluster(t *testing.T, test func(*testing.T, *cluster)) {
	runAtPace(t, freshness.PaceIdle, test)
}

// runAtPace runs test with caches whose readers need pace for paceDuration.
func runAtPace(t *testing.T, pace freshness.Pace, test func(*testing.T, *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{sourceLog: change.NewTail(1, maxLogBytes), nodes: map[string]*testNode{}}
		c.Cluster = testenv.NewCluster(t, testenv.NewNode("source", topology.RoleSource), testenv.NewHead("head"))
		for i, name := range gatewayNames {
			c.AddNode(name, topology.RoleGateway, fmt.Sprint("r", 1+i/2))
			c.AddNode(fmt.Sprint("cache-", i), topology.RoleCache, "r1")
		}
		c.SetRoundTrips(60 * time.Millisecond)
		for _, node := range c.Placement.Nodes {
			started := c.startNode(node.Name, 0)
			if node.Role == topology.RoleCache {
				c.caches = append(c.caches, started)
				started.tracker.RequestPace(pace, started.env.Clock.Now(), paceDuration)
			}
		}
		time.Sleep(15 * time.Second)
		synctest.Wait()
		for _, cache := range c.caches {
			cache.resetCount.Store(0)
		}
		test(t, c)
	})
}

func (c *cluster) startNode(name string, position freshness.CommitIndex) *testNode {
	env, runInjector := c.NewEnvironmentWithFaults(name)
	n := &testNode{env: env, recentLog: &recentLog{Tail: change.NewTail(position, maxLogBytes), tracker: freshness.NewTracker(position)}}
	env.Endpoint.Network = countingNetwork{Network: env.Endpoint.Network, count: &n.transferCount}
	run := n.commitChanges
	switch env.Self.Role {
	case topology.RoleSource:
		n.Tail = c.sourceLog
	case topology.RoleGateway:
		g := New(env)
		n.recentLog, n.follower, run = g.log, g.follower, g.Run
	default:
		pool := routing.NewPool(env.Endpoint, wire.ServiceRead, env.Clock)
		c.T.Cleanup(pool.Close)
		n.follower = streaming.NewFollower(env, pool, stream.FollowerOptions{
			Request:        stream.Request{Filter: change.Filter{Slots: keyspace.AllSlots}, Reset: stream.ResetToPosition},
			ListCandidates: func() []stream.Candidate { return streaming.ListBaseCandidates(env, keyspace.AllSlots) },
			GetBudget:      func() time.Duration { return env.Config.Load().Paths[0].Limits.Budget },
			Sink:           n, Tracker: n.tracker,
		})
		run = n.follower.Run
	}
	if env.Self.Role != topology.RoleGateway {
		serving.RegisterReadService(env, streaming.NewPublisher(env,
			func(*stream.Request) (stream.Feed, error) { return n, nil }), nil)
	}
	c.nodes[name], n.stop = n, testenv.Serve(c.T, env, run, runInjector)
	return n
}

func (n *testNode) commitChanges(ctx context.Context) error {
	for _, index := n.GetBounds(); watch.Sleep(ctx, commitInterval); index++ {
		n.Append(change.Segment{From: index, Through: index + 1, Changes: change.Batch(nil).AppendSet(index+1, []byte("price:a"), nil)})
		n.tracker.Advance(index+1, freshness.Watermark{Index: index + 1, Moment: freshness.NewMoment(n.env.Clock.Now()), ID: uint64(index)})
	}
	return nil
}

func (c *cluster) countSourceSubscribers() int {
	return int(testenv.RequireMetric(c.T, c.nodes["source"].env, "freshpath_stream_subscribers"))
}

// requireFresh checks for duration that no cache is older than maxAge or has been reset, and that only
// gateways follow the source. It then checks that every cache has every change.
func (c *cluster) requireFresh(duration, maxAge time.Duration) {
	c.T.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		require.LessOrEqual(c.T, c.countSourceSubscribers(), len(gatewayNames))
		for _, cache := range c.caches {
			require.Less(c.T, cache.computeAge(), maxAge, cache.env.Self.Name)
			require.Zero(c.T, cache.resetCount.Load())
		}
	}
	for _, cache := range c.caches {
		expected, through := cache.GetBounds()
		require.NoError(c.T, cache.ReadChanges(expected, func(segment change.Segment) bool {
			for received := range segment.Changes.All() {
				expected++
				require.Equal(c.T, expected, received.Index)
			}
			return true
		}))
		require.GreaterOrEqual(c.T, expected, through)
	}
}
