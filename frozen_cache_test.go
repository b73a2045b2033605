package freshpath_test

import (
	"context"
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
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// frozenCache has a clock that omits lostDuration, and a watermark of one index that changes only in renewWatermark.
type frozenCache struct {
	constantWatcher
	clock.Clock
	lostDuration atomic.Int64
	moment       atomic.Uint64
}

func (c *frozenCache) Now() clock.Time { return c.Clock.Now() - clock.Time(c.lostDuration.Load()) }

func (c *frozenCache) renewWatermark() { c.moment.Store(uint64(freshness.NewMoment(c.Now()))) }

func (c *frozenCache) ReadResident(batch *lookup.Batch) bool {
	for i := range batch.Items {
		batch.Items[i].Answer = lookup.Answer{
			State: lookup.StateAnswered, AsOf: 1, Moment: freshness.Moment(c.moment.Load()), Limits: freshness.Limits{Budget: c.budget},
		}
	}
	return true
}

func (c *frozenCache) OpenWatch(request rowwatch.Request, check func(*config.Table) error) (rowwatch.Watch, error) {
	opened, err := c.constantWatcher.OpenWatch(request, check)
	return frozenWatch{opened, c}, err
}

type frozenWatch struct {
	rowwatch.Watch
	cache *frozenCache
}

func (w frozenWatch) ReadUpdate(ctx context.Context, interval time.Duration) (rowwatch.Update, error) {
	update, err := w.Watch.ReadUpdate(ctx, interval)
	update.GetLastWatermark().Moment = freshness.Moment(w.cache.moment.Load())
	return update, err
}

func TestClientAddsFreezeOfCacheToAges(t *testing.T) {
	for name, read := range map[string]func(context.Context, *freshpath.Session) error{
		"one table": func(ctx context.Context, session *freshpath.Session) error {
			_, err := session.Get(ctx, "price:1")
			return err
		},
		"two tables": func(ctx context.Context, session *freshpath.Session) error {
			results, err := session.GetMany(ctx, []string{"price:1", "stock:1"})
			if err != nil {
				return err
			}
			return results[0].Err
		},
		"watch": func(ctx context.Context, session *freshpath.Session) (err error) {
			for _, err = range session.Watch(ctx, []freshpath.Target{freshpath.Key("price:1")}) {
				break
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) { runInBubble(t, func(t *testing.T) { checkFreezeOfCache(t, read) }) })
	}
}

func checkFreezeOfCache(t *testing.T, read func(context.Context, *freshpath.Session) error) {
	const budget, pauseDuration = 5 * time.Second, 7 * time.Second
	network, placement := simnet.New(), &topology.Map{Nodes: []topology.Node{testenv.NewNode("a", topology.RoleCache)}}
	env := testenv.New(t, network, placement, "a", config.Default())
	cache := &frozenCache{constantWatcher: constantWatcher{fakeCache{env: env}, nil, budget}, Clock: env.Clock}
	env.Clock = cache
	env.Server, env.Self.NodeAddress = clientapi.NewServer(service.New(env, cache, nil)), env.Self.RESPAddress
	testenv.Serve(t, env)
	options := freshpath.Options{Addresses: []string{"a:3"}, DialContext: network.NewHost("client").Dial}
	client, err := freshpath.Dial(clock.WithClock(t.Context(), clock.NewRuntime()), options)
	require.NoError(t, err)
	defer time.Sleep(time.Minute)
	defer func() { require.NoError(t, client.Close()) }()
	for range 2 {
		time.Sleep(pauseDuration)
		cache.renewWatermark()
		require.NoError(t, read(t.Context(), client.NewSession()), "the source is idle")
	}

	time.Sleep(pauseDuration)
	cache.lostDuration.Store(int64(pauseDuration - time.Second))
	for range 2 {
		require.ErrorIs(t, read(t.Context(), client.NewSession()), freshpath.ErrStale)
	}

	time.Sleep(time.Second)
	cache.renewWatermark()
	require.NoError(t, read(t.Context(), client.NewSession()), "the watermark is from after the freeze")
}
