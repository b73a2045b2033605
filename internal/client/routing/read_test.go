package routing_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const hedgeDelay = 10 * time.Millisecond

// fakeNode answers every key with its own name at asOf, after delay.
type fakeNode struct {
	name                   string
	stop                   func()
	delay, asOf, readCount atomic.Int64
	// refusalCode, unless it is zero, is the lookup.Code with which it refuses at once.
	refusalCode atomic.Int64
	isPaused    atomic.Bool
	isStopping  atomic.Bool
	// floorDelay is how long a read with a floor waits for it.
	floorDelay atomic.Int64
	// writeDelay applies to each new connection.
	writeDelay atomic.Int64
	env        *environment.Environment
}

func (n *fakeNode) ReadResident(*lookup.Batch) bool {
	for n.isPaused.Load() {
		time.Sleep(time.Millisecond)
	}
	return false
}

func (n *fakeNode) ReadPending(ctx context.Context, batch *lookup.Batch) {
	n.readCount.Add(1)
	if n.refusalCode.Load() != 0 || n.isStopping.Load() {
		batch.Items[0].Answer = lookup.Answer{State: lookup.StateRefused, Code: lookup.Code(n.refusalCode.Load())}
		return
	}
	watch.Sleep(ctx, time.Duration(n.delay.Load()))
	if batch.HasWaitedForFloor = batch.Items[0].Floor > 0 && n.floorDelay.Load() > 0; batch.HasWaitedForFloor {
		watch.Sleep(ctx, time.Duration(n.floorDelay.Load()))
	}
	for i := range batch.Items {
		batch.Items[i].Answer = lookup.Answer{State: lookup.StateAnswered, Found: true, Value: []byte(n.name), Version: 1, AsOf: freshness.CommitIndex(n.asOf.Load())}
	}
}

// startNodes returns two nodes and a function that reads one key from them, the first preferred.
func startNodes(t *testing.T) (first, second *fakeNode, readKey func(floor freshness.CommitIndex) (lookup.Answer, time.Duration)) {
	return startNodesForReader(t, nil, false)
}

// startNodesForReader is startNodes with the reader's StallMonitor and ReadOptions.RequiresFresh.
func startNodesForReader(t *testing.T, stalls *watch.StallMonitor, requiresFresh bool) (
	first, second *fakeNode, readKey func(floor freshness.CommitIndex) (lookup.Answer, time.Duration),
) {
	first, second, pool, options := startPool(t, stalls, requiresFresh)
	return first, second, func(floor freshness.CommitIndex) (lookup.Answer, time.Duration) {
		batch, start := &lookup.Batch{}, time.Now()
		batch.AddKey([]byte("a:b"), floor)
		pool.Read(t.Context(), batch, []int{0}, options)
		return batch.Items[0].Answer, time.Since(start)
	}
}

func startPool(t *testing.T, stalls *watch.StallMonitor, requiresFresh bool) (
	first, second *fakeNode, pool *routing.Pool, options *routing.ReadOptions,
) {
	network := simnet.New()
	pool = routing.NewPool(&wire.Endpoint{Network: network, Stalls: stalls}, wire.ServiceRead, clock.NewRuntime())
	t.Cleanup(pool.Close)
	options = &routing.ReadOptions{HedgeDelay: hedgeDelay, Timeout: time.Second, MaxReplies: 2, RequiresFresh: requiresFresh}
	first, second = &fakeNode{name: "first"}, &fakeNode{name: "second"}
	for _, node := range []*fakeNode{first, second} {
		node.asOf.Store(10)
		env := testenv.New(t, network, &topology.Map{Nodes: []topology.Node{testenv.NewNode(node.name, topology.RoleReplica)}}, node.name, nil)
		serving.RegisterReadService(env, nil, node)
		env.Server.Guard, node.env = node, env
		node.stop = testenv.Serve(t, env)
		options.Peers = append(options.Peers, pool.GetPeer(env.Self.NodeAddress))
	}
	return first, second, pool, options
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

func TestReadRedialsNodeThatHasReturned(t *testing.T) {
	t.Run("of a node", func(t *testing.T) { checkRedial(t, false) })
	t.Run("of a client", func(t *testing.T) { checkRedial(t, true) })
}

func checkRedial(t *testing.T, requiresFresh bool) {
	synctest.Test(t, func(t *testing.T) {
		first, second, readKey := startNodesForReader(t, nil, requiresFresh)
		first.stop()
		for downtime := range 10 {
			second.stop()
			time.Sleep(time.Duration(200+13*downtime) * time.Millisecond)
			answer, latency := readKey(0)
			require.Equal(t, lookup.StateRefused, answer.State)
			require.LessOrEqual(t, latency, hedgeDelay)
			second.stop = testenv.Serve(t, second.env)
			time.Sleep(time.Microsecond)
			answer, _ = readKey(0)
			require.Equal(t, "second", string(answer.Value), answer.Reason)
		}
	})
}

func TestReadRedialsAfterLosingItsLastConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, readKey := startNodesForReader(t, nil, true)
		second.stop()
		first.delay.Store(int64(2 * hedgeDelay))
		readKey(0)
		readKey(0)
		second.stop = testenv.Serve(t, second.env)
		// The hedge fails unsent before the first attempt loses its connection.
		first.delay.Store(int64(time.Minute))
		time.AfterFunc(5*hedgeDelay, first.stop)
		answer, _ := readKey(0)
		// The stop cancels the delay, so first can also answer before its connection closes.
		require.Equal(t, lookup.StateAnswered, answer.State, answer.Reason)
	})
}

func TestReadWaitsForSlowHandshakeOfRestartedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, readKey := startNodesForReader(t, nil, true)
		first.stop()
		readKey(0)
		// The backoff reaches its maximum, so the pool has not redialed first when second stops.
		time.Sleep(10 * time.Second)
		first.isPaused.Store(true)
		first.stop = testenv.Serve(t, first.env)
		time.AfterFunc(250*time.Millisecond, func() { first.isPaused.Store(false) })
		defer first.isPaused.Store(false)
		second.stop()
		answer, _ := readKey(0)
		require.Equal(t, "first", string(answer.Value), answer.Reason)
	})
}

func TestRefusalOfStoppingNodeIsRetriedOnOneThatHasJustReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, readKey := startNodesForReader(t, nil, true)
		first.stop()
		readKey(0)
		// The backoff reaches its maximum, so the pool has not redialed first when second stops.
		time.Sleep(10 * time.Second)
		first.stop = testenv.Serve(t, first.env)
		time.Sleep(time.Microsecond)
		second.isStopping.Store(true)
		answer, _ := readKey(0)
		require.Equal(t, "first", string(answer.Value), answer.Reason)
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

func TestFinalRefusalIsNeverRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, readKey := startNodes(t)
		for code := lookup.CodeBudgetExceeded; code <= lookup.CodeUnauthorized; code++ {
			first.refusalCode.Store(int64(code))
			answer, _ := readKey(0)
			if code.IsFinal() {
				require.Equal(t, code, answer.Code)
				require.Zero(t, second.readCount.Load(), "code=%v", code)
			} else {
				require.EqualValues(t, 1, second.readCount.Swap(0), "code=%v", code)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestRefusedHedgeWaitsForFirstPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, readKey := startNodes(t)
		first.delay.Store(int64(80 * time.Millisecond))
		second.refusalCode.Store(int64(lookup.CodeNoToken))
		answer, _ := readKey(0)
		require.Equal(t, "first", string(answer.Value))
		require.EqualValues(t, 1, second.readCount.Load())
	})
}

func TestRefusalIsRetriedOnPeerThatHasJustReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, readKey := startNodes(t)
		readKey(0)
		first.isPaused.Store(true)
		readKey(0)
		time.Sleep(2 * time.Second)
		first.isPaused.Store(false)
		time.Sleep(100 * time.Millisecond)
		answer, _ := readKey(0)
		require.Equal(t, "second", string(answer.Value), "the first peer is still ejected")

		second.refusalCode.Store(int64(lookup.CodeBudgetExceeded))
		answer, _ = readKey(0)
		require.Equal(t, "first", string(answer.Value))
	})
}

// offerReads starts a read every 200 µs for duration, and returns their sorted latencies. All must be answered.
func offerReads(t *testing.T, duration time.Duration, readKey func(freshness.CommitIndex) (lookup.Answer, time.Duration)) []time.Duration {
	const interval = 200 * time.Microsecond
	latencies := make([]time.Duration, duration/interval)
	var reads sync.WaitGroup
	for i := range latencies {
		reads.Go(func() {
			var answer lookup.Answer
			answer, latencies[i] = readKey(0)
			assert.Equal(t, lookup.StateAnswered, answer.State)
		})
		time.Sleep(interval)
	}
	reads.Wait()
	slices.Sort(latencies)
	return latencies
}

func TestEquallyBackloggedPeersKeepTheirReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, readKey := startNodes(t)
		first.delay.Store(int64(5 * hedgeDelay / 2))
		second.delay.Store(int64(5 * hedgeDelay / 2))
		offerReads(t, 4*time.Second, readKey)
		require.Less(t, first.readCount.Load()+second.readCount.Load(), int64(20_200), "hedges")
		require.Less(t, second.readCount.Load(), int64(1000), "hedges and diverted reads")
	})
}

func TestSlowPeerLosesItsReadsWithoutHedgesAndRegainsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, readKey := startNodes(t)
		first.delay.Store(int64(6 * time.Millisecond))
		second.delay.Store(int64(2 * time.Millisecond))
		offerReads(t, time.Second, readKey)
		latencies := offerReads(t, time.Second, readKey)
		require.Equal(t, 2*time.Millisecond, latencies[len(latencies)*98/100])
		require.EqualValues(t, 10_000, first.readCount.Load()+second.readCount.Load())

		first.delay.Store(int64(2 * time.Millisecond))
		offerReads(t, 3*time.Second, readKey)
		second.readCount.Store(0)
		offerReads(t, 200*time.Millisecond, readKey)
		require.Zero(t, second.readCount.Load())
	})
}

func TestLeavingPausedPeerNeedsNoBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, _, readKey := startNodes(t)
		for range 100 {
			readKey(11)
		}
		first.isPaused.Store(true)
		defer first.isPaused.Store(false)
		require.LessOrEqual(t, slices.Max(offerReads(t, time.Second, readKey)), 3*hedgeDelay)
	})
}

func TestResumedPeerGetsTimeToCatchUp(t *testing.T) {
	for _, pause := range []time.Duration{2 * time.Second, 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			first, _, readKey := startNodes(t)
			readKey(0)
			first.isPaused.Store(true)
			readKey(0)
			time.Sleep(pause)
			first.isPaused.Store(false)
			for _, expected := range []string{"second", "first"} {
				time.Sleep(pause / 5)
				answer, _ := readKey(0)
				require.Equal(t, expected, string(answer.Value), "pause=%v", pause)
			}
		})
	}
}

// AdmitConnection holds handshakes while the node is paused.
func (n *fakeNode) AdmitConnection(ctx context.Context, _ *wire.Conn, _ string) (context.Context, error) {
	n.ReadResident(nil)
	return ctx, nil
}

func (n *fakeNode) RequireTLS(serve func(context.Context, net.Conn)) func(context.Context, net.Conn) {
	return func(ctx context.Context, socket net.Conn) {
		if delay := time.Duration(n.writeDelay.Load()); delay > 0 {
			socket = &stallingSocket{Conn: socket, delay: delay}
		}
		serve(ctx, socket)
	}
}

// stallingSocket delays each write after the handshake.
type stallingSocket struct {
	net.Conn
	delay      time.Duration
	writeCount atomic.Int32
}

func (s *stallingSocket) Write(data []byte) (int, error) {
	if s.writeCount.Add(1) > 1 {
		time.Sleep(s.delay)
	}
	return s.Conn.Write(data)
}

func TestRoundTripThatIncludesStallDoesNotPreventHedge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, _, readKey := startNodes(t)
		first.writeDelay.Store(int64(995 * time.Millisecond))
		first.delay.Store(int64(time.Hour))
		readKey(0)
		time.Sleep(10 * time.Second)
		answer, _ := readKey(0)
		require.Equal(t, "second", string(answer.Value))
	})
}

func TestWaitsForFloorsDoNotEjectPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, readKey := startNodes(t)
		first.floorDelay.Store(int64(60 * time.Millisecond))
		offerMix := func() {
			for range 100 {
				readKey(5)
				readKey(5)
				readKey(5)
				readKey(0)
				time.Sleep(5 * time.Millisecond)
			}
		}
		offerMix()
		first.readCount.Store(0)
		second.readCount.Store(0)
		offerMix()
		require.EqualValues(t, 400, first.readCount.Load())
		require.Positive(t, second.readCount.Load(), "hedges")
	})
}

func TestPeerThatIsCatchingUpLosesItsReadsAndRegainsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, readKey := startNodes(t)
		first.env.Admission.SetCatchingUp(true)
		offerReads(t, time.Second, readKey)
		require.Less(t, first.readCount.Load(), int64(200))
		first.env.Admission.SetCatchingUp(false)
		offerReads(t, 500*time.Millisecond, readKey)
		second.readCount.Store(0)
		offerReads(t, 100*time.Millisecond, readKey)
		require.Zero(t, second.readCount.Load())
	})
}

func TestWarmingPeerGetsNoHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, readKey := startNodes(t)
		second.env.Admission.SetWarming(true, 0)
		first.delay.Store(int64(5 * hedgeDelay))
		for _, expectedName := range []string{"second", "first"} {
			answer, _ := readKey(0)
			require.Equal(t, expectedName, string(answer.Value))
		}
		require.EqualValues(t, 1, second.readCount.Load())
	})
}

func TestStallsOfTheReaderCauseNoHedgeOrEjection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stalls := new(watch.StallMonitor)
		first, second, readKey := startNodesForReader(t, stalls, false)
		readKey(0)
		// The replies are late only because the reader is stalled.
		first.delay.Store(int64(500 * time.Millisecond))
		ctx, endStalls := context.WithCancel(t.Context())
		go func() {
			for watch.Sleep(ctx, watch.MinStall) {
				stalls.RecordWakeup(watch.MinStall)
			}
		}()
		for range 5 {
			answer, _ := readKey(0)
			require.Equal(t, "first", string(answer.Value))
		}
		require.Zero(t, second.readCount.Load())
		endStalls()
		answer, _ := readKey(0)
		require.Equal(t, "second", string(answer.Value))
	})
}

// refusingNetwork counts its dials.
type refusingNetwork struct {
	wire.Network
	dialCount atomic.Int64
}

func (n *refusingNetwork) Dial(context.Context, string) (net.Conn, error) {
	n.dialCount.Add(1)
	return nil, net.ErrClosed
}

func TestRedialsBackOffUnlessACallNeedsThePeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := new(refusingNetwork)
		pool := routing.NewPool(&wire.Endpoint{Network: network}, wire.ServiceRead, clock.NewRuntime())
		defer pool.Close()
		peer := pool.GetPeer("lost:1")
		peer.FindCaller()
		time.Sleep(40 * time.Second)
		require.Less(t, network.dialCount.Swap(0), int64(70))
		for range 100 {
			_, err := peer.GetCaller(t.Context())
			require.ErrorIs(t, err, wire.ErrNotSent)
			time.Sleep(10 * time.Millisecond)
		}
		require.InDelta(t, 10, network.dialCount.Load(), 1)
	})
}

func TestClientRedialsManyLostPeersLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peerCount = 100
		network := new(refusingNetwork)
		pool := routing.NewPool(&wire.Endpoint{Network: network}, wire.ServiceClient, clock.NewRuntime())
		defer pool.Close()
		for i := range peerCount {
			pool.GetPeer(fmt.Sprint("lost:", i)).FindCaller()
		}
		time.Sleep(10 * time.Second)
		require.Less(t, network.dialCount.Load(), int64(15*peerCount))
	})
}

// silentNetwork holds each dial until its timeout.
type silentNetwork struct{ refusingNetwork }

func (n *silentNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	<-ctx.Done()
	return n.refusingNetwork.Dial(ctx, address)
}

func TestSilentPeersDoNotDelayTheRedialsOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peerCount = 30
		network := new(silentNetwork)
		pool := routing.NewPool(&wire.Endpoint{Network: network}, wire.ServiceClient, clock.NewRuntime())
		defer pool.Close()
		for range 5 {
			for startedAt := time.Now(); time.Since(startedAt) < 3*wire.DialTimeout; time.Sleep(100 * time.Millisecond) {
				for i := range peerCount {
					pool.GetPeer(fmt.Sprint("silent:", i)).FindCaller()
				}
			}
			require.GreaterOrEqual(t, network.dialCount.Swap(0), int64(peerCount))
		}
	})
}

func TestReadsOfOtherShardsPayForNoRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, pool, options := startPool(t, nil, false)
		healthy := *options
		healthy.Peers, healthy.Budget = options.Peers[1:], pool.GetShardBudget(keyspace.AllSlots.GetPart(0, 2))
		options.Budget = pool.GetShardBudget(keyspace.AllSlots.GetPart(1, 2))
		first.refusalCode.Store(int64(lookup.CodeBudgetExceeded))
		second.refusalCode.Store(int64(lookup.CodeBudgetExceeded))
		const readCount = 200
		for i := range 20 * readCount {
			batch, selected := &lookup.Batch{}, &healthy
			if batch.AddKey([]byte("a:b"), 0); i%20 == 0 {
				selected = options
			}
			pool.Read(t.Context(), batch, []int{0}, selected)
		}
		require.Positive(t, pool.RetryBudget.GetRetryCount())
		require.Less(t, pool.RetryBudget.GetRetryCount(), int64(readCount/5))
	})
}

// The race detector checks this.
func TestLateReplyDoesNotReadTheOptionsOfAnEndedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, _, pool, options := startPool(t, nil, false)
		for _, delay := range []time.Duration{0, 10 * hedgeDelay} {
			first.delay.Store(int64(delay))
			batch := &lookup.Batch{}
			batch.AddKey([]byte("a:b"), 0)
			pool.Read(t.Context(), batch, []int{0}, options)
			require.Equal(t, lookup.StateAnswered, batch.Items[0].State)
		}
		*options = routing.ReadOptions{}
		time.Sleep(time.Second)
	})
}
