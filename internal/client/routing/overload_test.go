package routing_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

func TestLateHedgesOfInfrequentReaderArePaidForByReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, readKey := startNodes(t)
		first.delay.Store(int64(700 * time.Millisecond))
		second.delay.Store(int64(700 * time.Millisecond))
		const readCount = 600
		var reads sync.WaitGroup
		for range readCount {
			reads.Go(func() { readKey(0) })
			time.Sleep(200 * time.Millisecond)
		}
		reads.Wait()
		require.Less(t, first.readCount.Load()+second.readCount.Load(), int64(readCount*12/10))
	})
}

func TestCallsDoNotShortenBackoffAfterTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peerCount, duration = 12, time.Minute
		network := new(silentNetwork)
		pool := routing.NewPool(&wire.Endpoint{Network: network}, wire.ServiceClient, clock.NewRuntime())
		defer pool.Close()
		for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(100 * time.Millisecond) {
			for i := range peerCount {
				ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
				_, _ = pool.GetPeer(fmt.Sprint("silent:", i)).GetCaller(ctx)
				cancel()
			}
		}
		require.Less(t, network.dialCount.Load(), int64(peerCount*duration/(wire.DialTimeout+500*time.Millisecond)))
	})
}

// cutNetwork rejects each dial while isCut, too late for a closed port.
type cutNetwork struct {
	*simnet.Network
	isCut atomic.Bool
}

func (n *cutNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if n.isCut.Load() && watch.Sleep(ctx, 300*time.Millisecond) && n.isCut.Load() {
		return nil, net.ErrClosed
	}
	return n.Network.Dial(ctx, address)
}

func TestReturnedNodeEndsBackoffOfItsRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, placement := &cutNetwork{Network: simnet.New()}, &topology.Map{}
		network.isCut.Store(true)
		pool := routing.NewPool(&wire.Endpoint{Network: network}, wire.ServiceClient, clock.NewRuntime())
		defer pool.Close()
		for i := range 40 {
			placement.Nodes = append(placement.Nodes, testenv.NewNode(fmt.Sprint("node", i), topology.RoleCache))
		}
		var peers []*routing.Peer
		for _, node := range placement.Nodes {
			env := testenv.New(t, network.Network, placement, node.Name, nil)
			env.Server.Handle(wire.ServiceClient, func(_ context.Context, conn *wire.Conn) {
				for err := error(nil); err == nil; {
					_, _, err = conn.ReadKnownFrame(1)
				}
			})
			testenv.Serve(t, env)
			peers = append(peers, pool.GetPeer(node.NodeAddress))
			peers[len(peers)-1].FindCaller()
		}
		time.Sleep(time.Minute)
		network.isCut.Store(false)
		for countConnected(peers) == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(300 * time.Millisecond)
		require.Len(t, peers, countConnected(peers))
	})
}

func countConnected(peers []*routing.Peer) (count int) {
	for _, peer := range peers {
		if peer.IsConnected() {
			count++
		}
	}
	return count
}

// queuedNetwork reports the duration of each connect, as that of a client does.
type queuedNetwork struct{ *simnet.Host }

func (n queuedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	defer func(startedAt time.Time) { routing.ReportConnectDuration(ctx, time.Since(startedAt)) }(time.Now())
	return n.Host.Dial(ctx, address)
}

func TestHandshakeBehindLongQueueIsNotDiscarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, node := simnet.New(), testenv.NewNode("node", topology.RoleReplica)
		network.SetLinks([]string{"client", "node"}, func(_, _ string) simnet.Link { return simnet.Link{Delay: time.Second} })
		env := testenv.New(t, network.NewHost("node"), &topology.Map{Nodes: []topology.Node{node}}, "node", nil)
		serving.RegisterReadService(env, nil, &fakeNode{})
		testenv.Serve(t, env)
		pool := routing.NewPool(&wire.Endpoint{Network: queuedNetwork{network.NewHost("client")}}, wire.ServiceRead, clock.NewRuntime())
		defer pool.Close()
		_, err := pool.GetPeer(node.NodeAddress).GetCaller(t.Context())
		require.NoError(t, err)
	})
}

// halfOpenNetwork gives its first connect a delay, and a peer that never answers.
type halfOpenNetwork struct {
	*simnet.Host
	hasDialed *atomic.Bool
}

func (n halfOpenNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if n.hasDialed.Swap(true) {
		return n.Host.Dial(ctx, address)
	}
	time.Sleep(2 * time.Second)
	routing.ReportConnectDuration(ctx, 2*time.Second)
	socket, _ := net.Pipe()
	return socket, nil
}

func TestSilentHandshakeIsNotExtendedOnceConnectsArePrompt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, node := simnet.New(), testenv.NewNode("node", topology.RoleReplica)
		env := testenv.New(t, network.NewHost("node"), &topology.Map{Nodes: []topology.Node{node}}, "node", nil)
		serving.RegisterReadService(env, nil, &fakeNode{})
		testenv.Serve(t, env)
		endpoint := &wire.Endpoint{Network: halfOpenNetwork{network.NewHost("client"), new(atomic.Bool)}}
		pool := routing.NewPool(endpoint, wire.ServiceRead, clock.NewRuntime())
		defer pool.Close()
		peer := pool.GetPeer(node.NodeAddress)
		require.Nil(t, peer.FindCaller())
		time.Sleep(wire.DialTimeout + time.Second)
		require.True(t, peer.IsConnected())
	})
}

// erraticNetwork ends every second connect at once.
type erraticNetwork struct {
	*simnet.Host
	dialCount *atomic.Int64
}

func (n erraticNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if n.dialCount.Add(1)%2 == 0 {
		return nil, net.ErrClosed
	}
	return queuedNetwork{n.Host}.Dial(ctx, address)
}

func TestPromptConnectsDoNotEndEverySlowHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, node := simnet.New(), testenv.NewNode("node", topology.RoleReplica)
		network.SetLinks([]string{"client", "node"}, func(_, _ string) simnet.Link { return simnet.Link{Delay: time.Second} })
		env := testenv.New(t, network.NewHost("node"), &topology.Map{Nodes: []topology.Node{node}}, "node", nil)
		serving.RegisterReadService(env, nil, &fakeNode{})
		testenv.Serve(t, env)
		endpoint := &wire.Endpoint{Network: erraticNetwork{network.NewHost("client"), new(atomic.Int64)}}
		pool := routing.NewPool(endpoint, wire.ServiceRead, clock.NewRuntime())
		defer pool.Close()
		peer := pool.GetPeer(node.NodeAddress)
		require.Nil(t, peer.FindCaller())
		time.Sleep(routing.StartDialTimeout)
		require.True(t, peer.IsConnected())
	})
}

func TestDebtEndsAfterTimelyReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, readKey := startNodes(t)
		first.delay.Store(int64(700 * time.Millisecond))
		second.delay.Store(int64(700 * time.Millisecond))
		for range 20 {
			readKey(0)
		}
		first.delay.Store(0)
		second.delay.Store(0)
		for range 10 {
			readKey(0)
			time.Sleep(500 * time.Millisecond)
		}
		first.delay.Store(int64(time.Minute))
		_, latency := readKey(0)
		require.Less(t, latency, 10*hedgeDelay)
	})
}
