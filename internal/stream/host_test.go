package stream_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// endpointDialer opens a connection for each call.
type endpointDialer struct {
	endpoint *wire.Endpoint
	address  string
}

func (d endpointDialer) DialStream(ctx context.Context, upstream topology.Node) (*wire.Conn, error) {
	return d.endpoint.Dial(ctx, upstream.NodeAddress, wire.ServiceStream)
}

func (d endpointDialer) GetCaller(upstream topology.Node) stream.Caller {
	return endpointDialer{endpoint: d.endpoint, address: upstream.NodeAddress}
}

func (d endpointDialer) Call(ctx context.Context, method wire.Kind, encode wire.Encoder) ([]byte, error) {
	caller, err := d.endpoint.DialCaller(ctx, d.address, wire.ServiceRead)
	if err != nil {
		return nil, err
	}
	defer caller.Close()
	return caller.Call(ctx, method, encode)
}

// The Host has only its required fields.
func TestFollowerUsesNoWatermarkOfSettingsThatItLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
		leaf := c.newRelay("leaf", 0)
		var configVersion atomic.Uint64
		follower := stream.NewFollower(stream.Host{
			Clock: leaf.clock, Dialer: endpointDialer{endpoint: leaf.env.Endpoint},
			HasSettings: func(version freshness.SettingsVersion) bool { return version.Config <= configVersion.Load() },
		}, c.newFollower(leaf, stream.ResetToPosition, c.source).FollowerOptions)
		testenv.Serve(t, leaf.env, follower.Run)
		time.Sleep(time.Second)
		c.configVersion.Store(2)
		time.Sleep(5 * time.Second)
		require.InDelta(t, 5*time.Second, leaf.computeAge(), ageTolerance)
		require.GreaterOrEqual(t, leaf.tracker.Load().Position+3, c.source.tracker.Load().Position)
		configVersion.Store(2)
		time.Sleep(100 * time.Millisecond)
		require.Less(t, leaf.computeAge(), 100*time.Millisecond)
	})
}
