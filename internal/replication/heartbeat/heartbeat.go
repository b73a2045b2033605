// Package heartbeat supplies the frames from which a freeze.Detector learns that its node's clock has stood still.
//
// Each node receives them from one other node, on a connection of their own. On a change stream they would wait
// behind changes and for the applier, and every request would wait with them.
package heartbeat

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/transport/freeze"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// The frames of wire.ServiceHeartbeat. Each ends with codec.Fields.
const (
	// kindProbe carries the dialer's clock reading.
	kindProbe wire.Kind = iota + 1
	// kindHeartbeat carries the reading of the newest probe, and how long ago that probe arrived.
	kindHeartbeat
	lastKind = kindHeartbeat
)

const (
	// heartbeatInterval, plus a round trip, is the longest freeze that a request can miss.
	heartbeatInterval = 100 * time.Millisecond
	// probeInterval bounds the tolerated drift, which hides a freeze of under a hundredth of it.
	probeInterval = time.Second
	// A peer is replaced after maxSilentIntervals times heartbeatInterval. They are counted and not measured,
	// so that a pause of this node is one at most.
	maxSilentIntervals = 15
	// maxKeptSilentIntervals replaces it for a peer that keepsPeer, which is then left as soon as a silent upstream is.
	maxKeptSilentIntervals = 2
)

// Register offers wire.ServiceHeartbeat.
func Register(env *environment.Environment) {
	env.Server.Handle(wire.ServiceHeartbeat, func(ctx context.Context, conn *wire.Conn) { sendHeartbeats(ctx, env, conn) })
}

// sendHeartbeats has no timeout, because a frozen peer sends nothing. TCP ends the connection of a dead one.
func sendHeartbeats(ctx context.Context, env *environment.Environment, conn *wire.Conn) {
	type receivedProbe struct{ sentAt, receivedAt clock.Time }
	var newestProbe atomic.Pointer[receivedProbe]
	go func() {
		defer conn.Close()
		for {
			_, payload, err := conn.ReadKnownFrame(lastKind)
			decoder := codec.NewDecoder(payload)
			probe := &receivedProbe{sentAt: clock.Time(decoder.ReadUint()), receivedAt: env.Clock.Now()}
			if decoder.SkipFields(); err != nil || decoder.Finish() != nil {
				return
			}
			newestProbe.Store(probe)
		}
	}()
	for watch.WaitForTick(ctx, env.Self.Name, heartbeatInterval) {
		if probe := newestProbe.Load(); probe != nil {
			// A failure closes the connection, which ends ctx.
			_ = conn.Write(kindHeartbeat, func(buffer []byte) []byte {
				held := max(0, env.Clock.Now().Sub(probe.receivedAt))
				return codec.EndFields(codec.AppendUint(codec.AppendUint(buffer, probe.sentAt), held))
			})
		}
	}
}

// Receive passes heartbeats to env.Freezes until ctx ends.
func Receive(ctx context.Context, env *environment.Environment) {
	var upstream *topology.Node
	for attempt := 0; ctx.Err() == nil; attempt++ {
		if latest := env.Freezes.Upstream.Load(); latest != upstream {
			upstream, attempt = latest, 0
		}
		// A dial would adopt a cluster ID, which an empty source member must learn from Raft alone.
		if peers := listPeers(env.Topology.Load(), env.Self, upstream); len(peers) > 0 && env.Endpoint.GetClusterID() != "" {
			receiveFromPeer(ctx, env, peers[attempt%len(peers)].NodeAddress, upstream)
		} else {
			attempt = -1
		}
		if env.Freezes.Upstream.Load() == upstream {
			watch.Sleep(ctx, heartbeatInterval)
		}
	}
}

// listPeers returns upstream, unless it is nil, and then the other nodes. Those of this host come last, because
// they freeze together with this node.
func listPeers(placement *topology.Map, self topology.Node, upstream *topology.Node) []topology.Node {
	peers := stream.OrderByPreference(placement, self, placement.Nodes)
	if upstream != nil {
		peers = slices.Insert(peers, 0, *upstream)
	}
	ownHost, _, _ := net.SplitHostPort(self.NodeAddress)
	var remotePeers, localPeers []topology.Node
	for _, peer := range peers {
		if host, _, _ := net.SplitHostPort(peer.NodeAddress); host == ownHost {
			localPeers = append(localPeers, peer)
		} else {
			remotePeers = append(remotePeers, peer)
		}
	}
	return append(remotePeers, localPeers...)
}

// keepsPeer spares the source the heartbeats of the nodes that a lag of the replicas has displaced. A lagging replica
// still has a running clock.
func keepsPeer(env *environment.Environment, silentCount int32) bool {
	displacedUntil := env.Freezes.DisplacedUntil.Load()
	return silentCount <= maxKeptSilentIntervals && displacedUntil != nil && time.Now().Before(*displacedUntil)
}

// receiveFromPeer returns when the connection fails or is silent, or when the node has left upstream, unless it
// keepsPeer.
func receiveFromPeer(ctx context.Context, env *environment.Environment, address string, upstream *topology.Node) {
	// socket stays nil on a simulated network.
	var socket *freeze.Socket
	dialCtx, cancelDial := context.WithTimeout(ctx, wire.DialTimeout)
	defer cancelDial()
	conn, err := env.Endpoint.Dial(wire.WithSocketWrapper(dialCtx, func(tcp *net.TCPConn) (_ net.Conn, err error) {
		socket, err = freeze.NewSocket(tcp)
		return socket, err
	}), address, wire.ServiceHeartbeat)
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	env.Freezes.Heartbeats.Store(socket)
	defer env.Freezes.Heartbeats.Store(nil)
	defer socket.ReleaseWaiters()
	var silentCount atomic.Int32
	go func() {
		defer conn.Close()
		for watch.WaitForTick(ctx, env.Self.Name, heartbeatInterval) {
			count := silentCount.Add(1)
			if count > maxSilentIntervals || env.Freezes.Upstream.Load() != upstream && !keepsPeer(env, count) {
				env.Freezes.WaitForHeartbeats()
				return
			}
		}
	}()
	for isProbeDue := true; ; silentCount.Store(0) {
		// A probe that fails closes the socket, which would discard its unread heartbeats.
		if isProbeDue && !socket.HasUnreadInput() {
			_ = conn.Send(kindProbe, func(buffer []byte) []byte {
				return codec.EndFields(codec.AppendUint(buffer, env.Clock.Now()))
			})
		}
		_, payload, err := conn.ReadKnownFrame(lastKind)
		decoder := codec.NewDecoder(payload)
		echo, now := freshness.Echo{ProbeSentAt: clock.Time(decoder.ReadUint()), Held: decoder.ReadDuration()}, env.Clock.Now()
		if decoder.SkipFields(); err != nil || decoder.Finish() != nil {
			return
		}
		env.Freezes.CheckEcho(echo, now)
		isProbeDue = echo.Held >= probeInterval ||
			freshness.NewMoment(echo.ProbeSentAt) <= env.Freezes.GetDetectionMoment()
	}
}
