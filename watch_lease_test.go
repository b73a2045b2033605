package freshpath_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/frontend/clientapi"
	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func TestSlowWatcherIsRefusedOnlyWithoutACache(t *testing.T) {
	for _, busyDuration := range []time.Duration{0, freshness.LimitsLease - time.Millisecond, 6 * time.Second, 5 * time.Minute} {
		t.Run(fmt.Sprint(busyDuration), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) { checkSlowWatcher(t, busyDuration) })
		})
	}
}

func checkSlowWatcher(t *testing.T, busyDuration time.Duration) {
	const expectedStateCount, readTimeout = 4, 100 * time.Millisecond
	network, placement := simnet.New(), &topology.Map{Nodes: []topology.Node{testenv.NewNode("a", topology.RoleCache)}}
	cache := constantWatcher{fakeCache{env: testenv.New(t, network, placement, "a", config.Default())}, nil, time.Hour}
	cache.env.Server, cache.env.Self.NodeAddress = clientapi.NewServer(service.New(cache.env, cache, nil)), cache.env.Self.RESPAddress
	stopCache := testenv.Serve(t, cache.env)
	options := freshpath.Options{Addresses: []string{"a:3"}, DialContext: network.NewHost("client").Dial, ReadTimeout: readTimeout}
	client, err := freshpath.Dial(clock.WithClock(t.Context(), clock.NewRuntime()), options)
	require.NoError(t, err)
	defer time.Sleep(time.Minute)
	defer func() { require.NoError(t, client.Close()) }()
	var refusalDeadline time.Time
	stateCount := 0
	for state, err := range client.NewSession().Watch(t.Context(), []freshpath.Target{freshpath.Key("price:1")}) {
		if stateCount == expectedStateCount {
			require.ErrorIs(t, err, freshpath.ErrStale)
			require.LessOrEqual(t, time.Since(refusalDeadline), time.Millisecond)
			return
		}
		require.NoError(t, err, "state_count=%d", stateCount)
		require.LessOrEqual(t, state.TTL, freshness.LimitsLease)
		refusalDeadline = time.Now().Add(max(state.TTL, busyDuration))
		if stateCount++; stateCount == expectedStateCount {
			stopCache()
		}
		time.Sleep(busyDuration)
	}
}
