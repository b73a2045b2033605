package relay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/replication/stream"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/routing"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// region has a source that writes one price and one order at each index, and running relays.
type region struct {
	t         *testing.T
	network   *simnet.Network
	placement topology.Map
	source    *feed
	relays    []*Relay
	// streamCount is that of the source. It sends nothing to relays while isStarved.
	streamCount atomic.Int64
	isStarved   atomic.Bool
}

func newFeed(position freshness.CommitIndex) *feed {
	return &feed{Tail: change.NewTail(position, tailBytes), tracker: freshness.NewTracker(position)}
}

func (r *region) newNode(name string) (*environment.Environment, *routing.Pool) {
	env := testenv.New(r.t, r.network, &r.placement, name, config.Default())
	pool := routing.NewPool(env.Endpoint, wire.ServiceRead, env.Clock)
	r.t.Cleanup(pool.Close)
	return env, pool
}

func (r *region) listSources() []stream.Candidate { return stream.NewCandidates(r.placement.Nodes[:1]) }

func startRegion(t *testing.T) *region {
	r := &region{t: t, network: simnet.New(), source: newFeed(1)}
	r.placement.Nodes = append(r.placement.Nodes, testenv.NewNode("source", topology.RoleSource))
	for i := range minCacheCount {
		r.placement.Nodes = append(r.placement.Nodes, testenv.NewNode(fmt.Sprint("cache-", i), topology.RoleCache))
	}
	r.startSource()
	for _, node := range ListNodes(&r.placement, r.placement.Nodes[0].Region) {
		env, pool := r.newNode(node.Name)
		started := New(env, pool, r.listSources)
		serving.RegisterReadService(env, stream.NewPublisher(env, started.FindFeed), nil)
		testenv.Serve(t, env, func(ctx context.Context) error {
			defer started.Stop()
			for watch.Sleep(ctx, 50*time.Millisecond) {
				started.Update(r.source.tracker.Load().Position, false)
			}
			return nil
		})
		r.relays = append(r.relays, started)
	}
	time.Sleep(time.Second)
	return r
}

func (r *region) startSource() {
	env, _ := r.newNode("source")
	publisher := stream.NewPublisher(env, func(*stream.Request) (stream.Feed, error) { return r.source, nil })
	publisher.Admit = func(ctx context.Context, _ wire.Hello, request *stream.Request) (stream.Throttle, error) {
		r.streamCount.Add(1)
		context.AfterFunc(ctx, func() { r.streamCount.Add(-1) })
		return func(ctx context.Context, _ int) error {
			if len(request.Filter.Tables) > 1 && r.isStarved.Load() {
				<-ctx.Done()
			}
			return ctx.Err()
		}, nil
	}
	serving.RegisterReadService(env, publisher, nil)
	testenv.Serve(r.t, env, func(ctx context.Context) error {
		for index := freshness.CommitIndex(2); watch.Sleep(ctx, 20*time.Millisecond); index++ {
			changes := change.Batch(nil).AppendSet(index, []byte("price:a"), nil).AppendSet(index, []byte("order:a"), nil)
			r.source.Append(change.Segment{From: index - 1, Through: index, Changes: changes})
			r.source.tracker.Advance(index, freshness.Watermark{Index: index, Moment: freshness.NewMoment(env.Clock.Now()), ID: rand.Uint64()})
		}
		return nil
	})
}

// startSubscriber follows the prices, from a relay if it can. Its check requires each of them, and a young age.
func (r *region) startSubscriber(name string) (check, stop func()) {
	env, pool := r.newNode(name)
	start := r.source.tracker.Load().Position
	sink := newFeed(start)
	stop = testenv.Serve(r.t, env, stream.NewFollower(env, stream.FollowerOptions{
		Request:        stream.Request{Filter: change.Filter{Slots: keyspace.AllSlots, Tables: []string{"price"}}, IdleInterval: 20 * time.Millisecond},
		ListCandidates: func() []stream.Candidate { return append(ListCandidates(env), r.listSources()...) },
		GetBudget:      func() time.Duration { return time.Second },
		Pool:           pool, Sink: sink, Tracker: sink.tracker,
	}).Run)
	return func() {
		require.Less(r.t, sink.tracker.Load().ComputeAge(env.Clock.Now()), 100*time.Millisecond)
		lastIndex, position := start, sink.tracker.Load().Position
		require.NoError(r.t, sink.ReadChanges(start, func(segment change.Segment) bool {
			for received := range segment.Changes.All() {
				lastIndex++
				require.Equal(r.t, lastIndex, received.Index)
			}
			return true
		}))
		require.GreaterOrEqual(r.t, lastIndex, position)
	}, stop
}

func TestRegionSharesOneStreamWhileNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRegion(t)
		require.Zero(t, r.streamCount.Load())
		var steps []func()
		for i := range 5 {
			check, stop := r.startSubscriber(fmt.Sprint("cache-", i))
			steps = append(steps, check, stop)
		}
		time.Sleep(3 * idleTimeout)
		require.EqualValues(t, 1, r.streamCount.Load())
		for _, step := range steps {
			step()
		}
		time.Sleep(3 * idleTimeout)
		require.Zero(t, r.streamCount.Load())
	})
}

func TestRelayServesOnlyItsTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRegion(t)
		r.startSubscriber("cache-0")
		time.Sleep(time.Second)
		_, err := r.relays[0].FindFeed(&stream.Request{Filter: change.Filter{Tables: []string{"price", "stock"}}})
		require.NoError(t, err)
		for _, request := range []stream.Request{{}, {Filter: change.Filter{Tables: []string{"price", "rec"}}}, {Dataset: "card", Filter: change.Filter{Tables: []string{"price"}}}} {
			_, err = r.relays[0].FindFeed(&request)
			require.ErrorContains(t, err, "does not relay")
			require.False(t, r.relays[0].Covers(&request))
		}
	})
}

func TestStarvedRelayStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRegion(t)
		check, _ := r.startSubscriber("cache-0")
		time.Sleep(2 * time.Second)
		r.isStarved.Store(true)
		time.Sleep(time.Second)
		check()
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 1, r.streamCount.Load())
		require.Nil(t, r.relays[0].feed.Load())
		r.isStarved.Store(false)
		time.Sleep(retryDelay)
		require.NotNil(t, r.relays[0].feed.Load())
		check()
	})
}
