package stream_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/simnet"
)

func TestSubscriberDelayNeedsMostSubscribersToBeSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTree(t)
		measureDelay := func(publisher *relay) time.Duration {
			time.Sleep(3 * time.Second)
			return publisher.env.WriteDelay.GetLongest()
		}
		c.network.SetLinks([]string{"source", "first", "second"}, func(_, _ string) simnet.Link {
			return simnet.Link{Delay: 40 * time.Millisecond, Jitter: 15 * time.Millisecond}
		})
		require.Less(t, measureDelay(c.source), time.Millisecond, "the network's delay does not count")
		c.first.applyDelay.Store(int64(100 * time.Millisecond))
		require.Less(t, measureDelay(c.source), time.Millisecond, "one of two subscribers is slow")
		c.second.applyDelay.Store(int64(100 * time.Millisecond))
		require.Greater(t, measureDelay(c.source), 50*time.Millisecond)
		c.second.stop()
		require.Less(t, measureDelay(c.source), time.Millisecond, "the only subscriber is slow")
	})
}
