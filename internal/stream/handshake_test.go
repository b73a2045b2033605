package stream_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

func TestFollowerLeavesUpstreamThatFailsDuringHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		c.first, c.second = c.startRelay("first", c.source), c.startRelay("second", c.source)
		c.leaf = c.startRelay("leaf", c.first, c.second, c.startRelay("third", c.source))
		c.network.SetLinks([]string{"second", "leaf"}, func(_, _ string) simnet.Link { return simnet.Link{Delay: 2 * time.Millisecond} })
		c.first.stop()
		require.Eventually(t, func() bool {
			upstream := c.leaf.follower.GetUpstream()
			return upstream != nil && upstream.Name == "second"
		}, time.Second, time.Millisecond)
		c.network.SetLinks([]string{"second", "leaf"}, func(_, _ string) simnet.Link { return simnet.Link{IsCut: true} })
		c.requireLeaf(1400*time.Millisecond, "third")
		require.Less(t, c.leaf.computeAge(), 100*time.Millisecond)
	})
}

func TestFollowerCompletesHandshakeWhenAllAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		c.first, c.second = c.startRelay("first", c.source), c.startRelay("second", c.source)
		c.leaf = c.startRelay("leaf", c.startRelay("near", c.source), c.first, c.second)
		// With this budget, both distant upstreams are young.
		loose := config.Default()
		loose.Paths[0].Limits.Budget = 20 * time.Second
		c.leaf.env.Config.Store(loose)
		c.network.SetLinks([]string{"first", "second", "leaf"}, func(_, _ string) simnet.Link { return simnet.Link{Delay: 700 * time.Millisecond} })
		c.network.SetLinks([]string{"near", "leaf"}, func(_, _ string) simnet.Link { return simnet.Link{IsCut: true} })
		time.Sleep(25 * time.Second)
		for range 70 {
			c.requireLeaf(time.Second, "first")
			require.Less(t, c.leaf.computeAge(), 3*time.Second)
		}
	})
}
