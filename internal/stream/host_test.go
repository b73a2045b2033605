package stream_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// The Host has only its required fields.
func TestFollowerUsesNoWatermarkOfSettingsThatItLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		leaf := c.newRelay("leaf", 0)
		var configVersion atomic.Uint64
		follower := stream.NewFollower(stream.Host{
			Clock: leaf.clock, Dialer: testenv.StreamDialer{Endpoint: leaf.env.Endpoint},
			HasSettings: func(version freshness.SettingsVersion) bool { return version.Config <= configVersion.Load() },
		}, c.newFollower(leaf, stream.ResetToPosition, c.source).FollowerOptions)
		testenv.Serve(t, leaf.env, follower.Run)
		time.Sleep(time.Second)
		c.configVersion.Store(2)
		time.Sleep(5 * time.Second)
		require.InDelta(t, 5*time.Second, leaf.computeAge(), float64(200*time.Millisecond))
		require.GreaterOrEqual(t, leaf.tracker.Load().Position+3, c.source.tracker.Load().Position)
		configVersion.Store(2)
		time.Sleep(100 * time.Millisecond)
		require.Less(t, leaf.computeAge(), 100*time.Millisecond)
	})
}
