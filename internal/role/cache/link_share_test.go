package cache

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

const linkBytesPerSecond, linkReadRate = 200_000, 100

// runWithLaggingRegion puts cache 0 and its only upstream 20 s behind, and a current cache behind link.
// isReplicaPrompt makes that upstream report that the lag is not its own.
func runWithLaggingRegion(t *testing.T, valueBytes int, isReplicaPrompt bool, test func(*testing.T, *testCluster, *testenv.SharedLink)) {
	runWithCluster(t, withoutBypass, 2, func(t *testing.T, c *testCluster) {
		placement, link := c.Placement, testenv.NewSharedLink(linkBytesPerSecond)
		c.Placement = placement.Clone()
		c.Placement.Nodes = placement.SelectNodes(func(node *topology.Node) bool { return node.Name != "replica-1" })
		c.Placement.Nodes[len(c.Placement.Nodes)-1].Region = "remote"
		c.restartCacheWith(0, func(env *environment.Environment) { link.LimitInput(env, c.caches[1].env.Self) })
		if replica := c.replicas[0]; isReplicaPrompt {
			follower := streaming.NewFollower(replica.env, c.caches[1].pool, stream.FollowerOptions{
				ListCandidates: func() []stream.Candidate { return nil }, GetBudget: func() time.Duration { return time.Second },
				Tracker: freshness.NewTracker(1),
			})
			go func() { assert.NoError(t, follower.Run(t.Context())) }()
		}
		c.model.commitWrite("strict:a", strings.Repeat("v", valueBytes))
		time.Sleep(time.Second)
		c.replicas[0].lag.Store(int64(20 * time.Second))
		time.Sleep(5 * time.Second)
		test(t, c, link)
	})
}

// offerLinkReads returns the number of fresh answers, and of the refusals that a client does not retry elsewhere.
func (c *testCluster) offerLinkReads(seconds int) (freshCount, finalCount int) {
	var readers sync.WaitGroup
	outcomes := make([]outcome, seconds*linkReadRate)
	for i := range outcomes {
		readers.Go(func() { outcomes[i] = c.readKey(0, "strict:a", 0) })
		time.Sleep(time.Second / linkReadRate)
	}
	readers.Wait()
	for _, actual := range outcomes {
		if actual.status == freshness.StatusFresh {
			freshCount++
		} else if actual.Code == lookup.CodeNoToken {
			finalCount++
		}
	}
	return freshCount, finalCount
}

func TestLateRemoteReadsYieldTheLinkToTheStream(t *testing.T) {
	runWithLaggingRegion(t, 2*linkBytesPerSecond/linkReadRate, true, func(t *testing.T, c *testCluster, link *testenv.SharedLink) {
		c.offerLinkReads(8)
		link.ByteCount.Store(0)
		freshCount, finalCount := c.offerLinkReads(5)
		require.Less(t, link.ByteCount.Load(), int64(5*linkBytesPerSecond/2))
		require.Equal(t, 5*linkReadRate, freshCount+finalCount)
		require.Equal(t, lookup.StateAnswered, c.readKey(0, "stock:missing", 0).State)

		c.replicas[0].lag.Store(0)
		time.Sleep(time.Second)
		freshCount, _ = c.offerLinkReads(1)
		require.Equal(t, linkReadRate, freshCount)
	})
}

func TestRemoteReadsThatFitTheLinkAreAllServed(t *testing.T) {
	runWithLaggingRegion(t, linkBytesPerSecond/linkReadRate/2, true, func(t *testing.T, c *testCluster, _ *testenv.SharedLink) {
		freshCount, _ := c.offerLinkReads(10)
		require.Equal(t, 10*linkReadRate, freshCount)
	})
}

func TestBriefDelayOfRemoteReadsLimitsNoReads(t *testing.T) {
	runWithLaggingRegion(t, linkBytesPerSecond/linkReadRate/2, true, func(t *testing.T, c *testCluster, _ *testenv.SharedLink) {
		time.AfterFunc(2*time.Second, func() {
			// The reads of the link queue behind this value for 0.7 s.
			c.model.commitWrite("strict:large", strings.Repeat("v", linkBytesPerSecond*7/10))
			time.Sleep(300 * time.Millisecond)
			c.readKey(0, "strict:large", 0)
		})
		_, finalCount := c.offerLinkReads(10)
		require.Zero(t, finalCount)
	})
}

func TestStallOfTheOnlyRemoteCacheLimitsNoReads(t *testing.T) {
	for _, stallDuration := range []time.Duration{1500 * time.Millisecond, 2 * time.Second} {
		for phase := time.Duration(0); phase < shareInterval; phase += shareInterval / 4 {
			runWithLaggingRegion(t, 100, true, func(t *testing.T, c *testCluster, link *testenv.SharedLink) {
				time.AfterFunc(2*time.Second+phase, func() { link.StallInput(stallDuration) })
				_, finalCount := c.offerLinkReads(8)
				assert.Zero(t, finalCount, "stall_duration=%v phase=%v", stallDuration, phase)
			})
		}
	}
}

func TestSlowReplicaLeavesClientsTheOtherRegions(t *testing.T) {
	runWithLaggingRegion(t, 2*linkBytesPerSecond/linkReadRate, false, func(t *testing.T, c *testCluster, _ *testenv.SharedLink) {
		_, finalCount := c.offerLinkReads(10)
		require.Zero(t, finalCount)
	})
}
