package freshpath_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/frontend/clientapi"
	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// constantWatcher has watches of one row, with a value that never changes.
type constantWatcher struct {
	fakeCache
	value  []byte
	budget time.Duration
}

type constantWatch struct {
	clock clock.Clock
	// rows have not been sent.
	rows   []rowwatch.Row
	budget time.Duration
}

func (w constantWatcher) OpenWatch(request rowwatch.Request, _ func(*config.Table) error) (rowwatch.Watch, error) {
	return &constantWatch{w.env.Clock, []rowwatch.Row{{Key: request.Targets[0].Key, Value: w.value, Found: true, Version: 1}}, w.budget}, nil
}

func (w *constantWatch) ReadUpdate(ctx context.Context, interval time.Duration) (rowwatch.Update, error) {
	if w.rows == nil {
		watch.Sleep(ctx, interval)
	}
	step := rowwatch.Step{Rows: w.rows, Watermark: lookup.Answer{
		State: lookup.StateAnswered, AsOf: 1, Moment: freshness.NewMoment(w.clock.Now()), Limits: freshness.Limits{Budget: w.budget},
	}}
	w.rows = nil
	return rowwatch.Update{Steps: []rowwatch.Step{step}}, ctx.Err()
}

func (*constantWatch) ReleaseUpdate() {}

func (*constantWatch) IsUnderPressure() bool { return false }

func (*constantWatch) Close() {}

func TestLargeWatchesRecoverAfterRestartOfTheirCache(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		// The link needs about 4 s for the rows of all watches.
		const watchCount, valueBytes = 400, 100_000
		network, placement := simnet.New(), &topology.Map{Nodes: []topology.Node{testenv.NewNode("a", topology.RoleCache)}}
		network.SetPacketLimit("client", simnet.PacketLimit{PacketsPerSecond: 10_000, MaxQueueDelay: time.Second})
		cache := constantWatcher{fakeCache{env: testenv.New(t, network, placement, "a", config.Default())}, make([]byte, valueBytes), 2 * time.Second}
		cache.env.Server, cache.env.Self.NodeAddress = clientapi.NewServer(service.New(cache.env, cache, nil)), cache.env.Self.RESPAddress
		stopCache := testenv.Serve(t, cache.env)
		options := freshpath.Options{Addresses: []string{"a:3"}, DialContext: network.NewHost("client").Dial}
		client, err := freshpath.Dial(clock.WithClock(t.Context(), clock.NewRuntime()), options)
		require.NoError(t, err)
		var watches sync.WaitGroup
		defer time.Sleep(time.Minute)
		defer watches.Wait()
		defer func() { require.NoError(t, client.Close()) }()
		var isFresh [watchCount]atomic.Bool
		for i := range isFresh {
			watches.Go(func() {
				for _, err := range client.NewSession().Watch(t.Context(), []freshpath.Target{freshpath.Key("price:1")}) {
					isFresh[i].Store(err == nil)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		stopCache()
		time.Sleep(2 * time.Second)
		testenv.Serve(t, cache.env)
		time.Sleep(10 * time.Second)
		for i := range isFresh {
			require.True(t, isFresh[i].Load(), "watch_index=%d", i)
		}
	})
}
