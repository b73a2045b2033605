package consensus

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// The frames of wire.ServiceConsensus. A dialer first sends kindOpenLane, with its own address, or
// kindSnapshotStart.
const (
	kindOpenLane wire.Kind = iota + 1
	kindRaftMessage
	kindPoll
	kindReport
	// kindKeepalive is all that the acceptor of a lane sends.
	kindKeepalive
	kindSnapshotStart
	kindSnapshotRows
	kindSnapshotEnd
	kindSnapshotEntries
	kindHistoryQuery
	kindHistoryAnswer
	kindBranchNotice
)

// A member has two connections to each other one, so that heartbeats and votes never queue behind entries.
const (
	laneControl = iota
	laneEntries
	laneCount
)

const (
	dialTimeout         = 3 * time.Second
	minRedialDelay      = 20 * time.Millisecond
	maxRedialDelay      = 250 * time.Millisecond
	keepaliveInterval   = 500 * time.Millisecond
	keepaliveTimeout    = 3 * time.Second
	maxLaneBacklogBytes = maxInflightBytes + 2*maxMessageBytes
)

// transport sends on connections that it dials, and receives on those that it accepts. It drops what
// it cannot send at once. Only the loop goroutine uses its fields.
type transport struct {
	node  *Node
	peers map[uint64]*peer
	// dialers holds the name and address of the member behind each accepted lane.
	dialers map[*wire.Conn]member
	// peers was built from these. members is nil after a change of dialers.
	placement *topology.Map
	members   *membership
}

type peer struct {
	name, address string
	lanes         [laneCount]atomic.Pointer[wire.Conn]
	// redials wakes a lane that waits to dial again.
	redials [laneCount]chan struct{}
	cancel  context.CancelFunc
}

func newTransport(node *Node) *transport {
	return &transport{node: node, peers: map[uint64]*peer{}, dialers: map[*wire.Conn]member{}}
}

// updatePeers keeps lanes to the topology's source nodes, to the members, and to the members that
// have dialed this one: a new member must answer a leader that its topology no longer lists. A
// dialer's own address outranks that of the membership, which can be from before a move.
func (t *transport) updatePeers(placement *topology.Map, members *membership) {
	if placement == t.placement && members == t.members {
		return
	}
	t.placement, t.members = placement, members
	addresses := map[string]string{}
	for _, other := range slices.Concat(members.Members, slices.Collect(maps.Values(t.dialers))) {
		addresses[other.Name] = other.Address
	}
	for _, node := range listSources(placement) {
		addresses[node.Name] = node.NodeAddress
	}
	delete(addresses, t.node.env.Self.Name)
	for id, p := range t.peers {
		if addresses[p.name] == p.address {
			delete(addresses, p.name)
		} else {
			p.cancel()
			delete(t.peers, id)
		}
	}
	for name, address := range addresses {
		ctx, cancel := context.WithCancel(t.node.lifetime)
		p := &peer{name: name, address: address, cancel: cancel}
		t.peers[computeMemberID(name)] = p
		for lane := range laneCount {
			p.redials[lane] = make(chan struct{}, 1)
			t.node.goroutines.Go(func() { t.runLane(ctx, p, lane) })
		}
	}
}

func (t *transport) dialPeer(ctx context.Context, p *peer) (*wire.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := t.node.env.Endpoint.Dial(ctx, p.address, wire.ServiceConsensus)
	if err == nil && conn.Peer.Name != p.name {
		conn.Close()
		return nil, fmt.Errorf("address=%s belongs to node=%s, expected %s", p.address, conn.Peer.Name, p.name)
	}
	return conn, err
}

func (t *transport) runLane(ctx context.Context, p *peer, lane int) {
	hasLoggedMismatch := false
	for delay := minRedialDelay; ; delay = min(2*delay, maxRedialDelay) {
		conn, err := t.dialPeer(ctx, p)
		if err == nil {
			t.holdLane(ctx, conn, &p.lanes[lane])
			delay, hasLoggedMismatch = minRedialDelay, false
		} else if errors.Is(err, wire.ErrClusterMismatch) && lane == laneControl && !hasLoggedMismatch {
			t.node.env.Logger.Error("cannot connect to a member", "member", p.name, "error", err)
			hasLoggedMismatch = true
		}
		select {
		case <-time.After(delay):
		case <-p.redials[lane]:
		case <-ctx.Done():
			return
		}
	}
}

// holdLane publishes conn until it closes or the acceptor falls silent.
func (t *transport) holdLane(ctx context.Context, conn *wire.Conn, lane *atomic.Pointer[wire.Conn]) {
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	timeout := time.AfterFunc(keepaliveTimeout, conn.Close)
	defer timeout.Stop()
	err := conn.Send(kindOpenLane, wire.EncodeBytes([]byte(t.node.env.Self.NodeAddress)))
	lane.Store(conn)
	defer lane.Store(nil)
	for err == nil {
		timeout.Reset(keepaliveTimeout)
		_, _, err = conn.ReadFrame()
	}
}

func (t *transport) sendFrame(id uint64, lane int, kind wire.Kind, encode wire.Encoder) (isQueued bool) {
	p := t.peers[id]
	if p == nil {
		return false
	}
	conn := p.lanes[lane].Load()
	return conn != nil && conn.GetBacklogBytes() < maxLaneBacklogBytes && conn.Send(kind, encode) == nil
}

func encodeRaftMessage(message *raftpb.Message) wire.Encoder {
	return func(buffer []byte) []byte {
		buffer, _ = proto.MarshalOptions{}.MarshalAppend(buffer, message) // It has no required field and no string.
		return buffer
	}
}

func (t *transport) sendRaftMessage(message *raftpb.Message) (isQueued bool) {
	lane := laneControl
	if message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgAppResp {
		lane = laneEntries
	}
	return t.sendFrame(message.GetTo(), lane, kindRaftMessage, encodeRaftMessage(message))
}

func (t *transport) sendJSON(id uint64, kind wire.Kind, value any) {
	payload, _ := json.Marshal(value) // Strings and numbers cannot fail.
	t.sendFrame(id, laneControl, kind, wire.EncodeBytes(payload))
}

func (t *transport) broadcastPoll(request poll) {
	for id := range t.peers {
		t.sendJSON(id, kindPoll, request)
	}
}

func (t *transport) isConnected(name string) bool {
	p := t.peers[computeMemberID(name)]
	return p != nil && p.lanes[laneControl].Load() != nil
}

func (t *transport) requestRedial(id uint64) {
	if p := t.peers[id]; p != nil {
		for _, redial := range p.redials {
			watch.SendSignal(redial)
		}
	}
}

// serveConnection is the handler of wire.ServiceConsensus.
func (t *transport) serveConnection(ctx context.Context, conn *wire.Conn) {
	n := t.node
	defer context.AfterFunc(n.lifetime, conn.Close)()
	kind, payload, err := conn.ReadFrame()
	switch {
	case err != nil || conn.Peer.Role != topology.RoleSource || conn.Peer.Name == n.env.Self.Name:
	case kind == kindOpenLane:
		t.serveLane(ctx, conn, string(payload))
	case kind == kindSnapshotStart:
		if err := n.snapshots.receiveSnapshot(conn, payload); err != nil && n.lifetime.Err() == nil {
			n.env.Logger.Warn("receiving a raft snapshot failed", "member", conn.Peer.Name, "error", err)
		}
	}
}

func (t *transport) serveLane(ctx context.Context, conn *wire.Conn, dialerAddress string) {
	n, id := t.node, computeMemberID(conn.Peer.Name)
	go func() {
		for watch.Sleep(ctx, keepaliveInterval) {
			_ = conn.Send(kindKeepalive, nil)
		}
	}()
	n.postEvent(func() {
		t.requestRedial(id)
		t.dialers[conn], t.members = member{Name: conn.Peer.Name, Address: dialerAddress}, nil
	})
	defer n.postEvent(func() {
		delete(t.dialers, conn)
		t.members = nil
		n.handleDisconnect(id)
	})
	var placement *topology.Map
	for isIgnored := false; ; {
		kind, payload, err := conn.ReadFrame()
		if err != nil {
			return
		}
		if current := n.env.Topology.Load(); current != placement {
			placement, isIgnored = current, isSuperseded(current, conn.Peer.Name, dialerAddress)
		}
		if isIgnored {
			continue
		}
		event, err := n.decodeLaneFrame(conn.Peer.Name, kind, payload)
		if err != nil {
			n.env.Logger.Warn("closing a connection after an invalid frame", "member", conn.Peer.Name, "error", err)
			return
		}
		n.postEvent(event)
	}
}

// isSuperseded reports whether the name of a removed member now belongs to another node, whose raft ID it would share.
func isSuperseded(placement *topology.Map, name, address string) bool {
	listed, isListed := placement.FindNode(name)
	return isListed && listed.NodeAddress != address
}

// decodeLaneFrame returns the event that handles a frame from the member called name.
func (n *Node) decodeLaneFrame(name string, kind wire.Kind, payload []byte) (func(), error) {
	id := computeMemberID(name)
	switch kind {
	case kindRaftMessage:
		message, err := decodeRaftMessage(payload, id, n.id)
		if err == nil && !isLaneMessage(message) {
			err = fmt.Errorf("raft message type=%s is not valid on this connection", message.GetType())
		}
		return func() { n.receiveMessage(message) }, err
	case kindPoll:
		var request poll
		err := json.Unmarshal(payload, &request)
		return func() { n.answerPoll(name, request) }, err
	case kindReport:
		var answer report
		err := json.Unmarshal(payload, &answer)
		return func() { n.receiveReport(name, answer) }, err
	case kindBranchNotice:
		var notice branchNotice
		err := json.Unmarshal(payload, &notice)
		return func() { n.stopOnBranch(notice) }, err
	case kindHistoryQuery:
		var query historyQuery
		err := json.Unmarshal(payload, &query)
		return func() { n.answerHistoryQuery(id, query) }, err
	case kindHistoryAnswer:
		var answer historyAnswer
		err := json.Unmarshal(payload, &answer)
		return func() { n.receiveHistoryAnswer(name, answer) }, err
	}
	return nil, fmt.Errorf("unexpected frame kind=%d length=%d", kind, len(payload))
}

func decodeRaftMessage(payload []byte, from, to uint64) (*raftpb.Message, error) {
	message := &raftpb.Message{}
	if err := proto.Unmarshal(payload, message); err != nil {
		return nil, err
	}
	// A follower forwards a read request under the ID of the member that made it.
	if message.GetTo() != to || message.GetFrom() != from && message.GetType() != raftpb.MsgReadIndex {
		return nil, fmt.Errorf("raft message from=%x to=%x, expected from=%x to=%x", message.GetFrom(), message.GetTo(), from, to)
	}
	return message, nil
}

func isLaneMessage(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp,
		raftpb.MsgTimeoutNow, raftpb.MsgReadIndexResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return message.GetTerm() != 0
	case raftpb.MsgReadIndex:
		return len(message.GetEntries()) == 1 && message.GetTerm() == 0
	}
	return false
}
