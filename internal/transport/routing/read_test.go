package routing_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/routing"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	hedgeDelay = 10 * time.Millisecond
	// floorWithoutToken makes a fakeNode refuse at once for lack of a token.
	floorWithoutToken = 1000
)

// fakeNode answers every key with its own name at asOf, after delay.
type fakeNode struct {
	name                   string
	stop                   func()
	delay, asOf, readCount atomic.Int64
}

func (*fakeNode) ReadResident(*lookup.Batch) bool { return false }

func (n *fakeNode) ReadPending(ctx context.Context, batch *lookup.Batch) {
	if n.readCount.Add(1); batch.Items[0].Floor == floorWithoutToken {
		batch.Items[0].Answer = lookup.Answer{State: lookup.StateRefused, Code: lookup.CodeNoToken}
		return
	}
	watch.Sleep(ctx, time.Duration(n.delay.Load()))
	for i := range batch.Items {
		batch.Items[i].Answer = lookup.Answer{State: lookup.StateAnswered, Found: true, Value: []byte(n.name), Version: 1, AsOf: freshness.CommitIndex(n.asOf.Load())}
	}
}

// startNodes returns two nodes and a function that reads one key from them, the first preferred.
func startNodes(t *testing.T) (first, second *fakeNode, readKey func(floor freshness.CommitIndex) (lookup.Answer, time.Duration)) {
	network := simnet.New()
	pool := routing.NewPool(&wire.Endpoint{Network: network}, wire.ServiceRead, clock.NewRuntime())
	t.Cleanup(pool.Close)
	options := &routing.ReadOptions{HedgeDelay: hedgeDelay, Timeout: time.Second, MaxReplies: 2}
	first, second = &fakeNode{name: "first"}, &fakeNode{name: "second"}
	for _, node := range []*fakeNode{first, second} {
		node.asOf.Store(10)
		env := testenv.New(t, network, &topology.Map{Nodes: []topology.Node{testenv.NewNode(node.name, topology.RoleReplica)}}, node.name, nil)
		serving.RegisterReadService(env, nil, node)
		node.stop = testenv.Serve(t, env)
		options.Peers = append(options.Peers, pool.GetPeer(env.Self.NodeAddress))
	}
	return first, second, func(floor freshness.CommitIndex) (lookup.Answer, time.Duration) {
		batch, start := &lookup.Batch{}, time.Now()
		batch.AddKey([]byte("a:b"), floor)
		pool.Read(t.Context(), batch, []int{0}, options)
		return batch.Items[0].Answer, time.Since(start)
	}
}

func TestReadHedgesEjectsAndReadmitsSlowPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, readKey := startNodes(t)
		answer, _ := readKey(0)
		require.Equal(t, "first", string(answer.Value))
		require.Zero(t, second.readCount.Load())

		first.delay.Store(int64(time.Minute))
		for _, expectedLatency := range []time.Duration{hedgeDelay, hedgeDelay, hedgeDelay, 0} {
			answer, latency := readKey(0)
			require.Equal(t, "second", string(answer.Value))
			require.Equal(t, expectedLatency, latency.Round(time.Millisecond))
		}
		first.delay.Store(0)
		time.Sleep(time.Second)
		answer, _ = readKey(0)
		require.Equal(t, "first", string(answer.Value))
	})
}

func TestReadNeverAcceptsAnswerBelowFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, second, readKey := startNodes(t)
		answer, _ := readKey(11)
		require.Equal(t, lookup.StateRefused, answer.State)
		require.Contains(t, answer.Reason, "floor=11")
		second.asOf.Store(11)
		answer, _ = readKey(11)
		require.Equal(t, "second", string(answer.Value))
	})
}

func TestReadFailsOverAtOnceAndRefusesWithoutPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, readKey := startNodes(t)
		readKey(0)
		first.stop()
		answer, latency := readKey(0)
		require.Equal(t, "second", string(answer.Value))
		require.Zero(t, latency)

		second.delay.Store(int64(time.Minute))
		answer, latency = readKey(0)
		require.Contains(t, answer.Reason, "no reply")
		require.Equal(t, time.Second, latency)

		second.stop()
		answer, latency = readKey(0)
		require.Equal(t, lookup.StateRefused, answer.State)
		require.Zero(t, latency)
	})
}

func TestHedgesAreBoundedWhenEveryPeerRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, second, readKey := startNodes(t)
		for range 6000 {
			readKey(11)
		}
		before := second.readCount.Load()
		for range 1000 {
			readKey(11)
		}
		require.InDelta(t, 50, second.readCount.Load()-before, 2)
	})
}

func TestPeerWithoutTokensIsNeitherHedgedNorEjected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, readKey := startNodes(t)
		ctx, stopRefusals := context.WithCancel(t.Context())
		go func() {
			for watch.Sleep(ctx, 3*time.Millisecond) {
				readKey(floorWithoutToken)
			}
		}()
		time.Sleep(time.Second)
		second.asOf.Store(11)
		for range 20 {
			answer, _ := readKey(11)
			require.Equal(t, "second", string(answer.Value))
		}
		first.delay.Store(int64(80 * time.Millisecond))
		answer, _ := readKey(0)
		require.Equal(t, "first", string(answer.Value))

		stopRefusals()
		answer, latency := readKey(0)
		require.Equal(t, "second", string(answer.Value))
		require.LessOrEqual(t, latency, 4*hedgeDelay)
	})
}

func TestBackloggedPeerKeepsItsReadsUntilItStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, readKey := startNodes(t)
		countMovedReads := func() int64 {
			var reads sync.WaitGroup
			for range 2000 {
				reads.Go(func() { readKey(0) })
				time.Sleep(100 * time.Microsecond)
			}
			t.Cleanup(reads.Wait)
			return second.readCount.Swap(0)
		}
		first.delay.Store(int64(hedgeDelay + 2*time.Millisecond))
		second.delay.Store(int64(hedgeDelay / 2))
		require.Less(t, countMovedReads(), int64(100))
		first.delay.Store(int64(5 * hedgeDelay / 2))
		require.Zero(t, countMovedReads())
		first.delay.Store(int64(time.Minute))
		require.Greater(t, countMovedReads(), int64(1800))
	})
}
