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
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// The frames of wire.ServiceConsensus. A dialer first sends kindOpenLane, with a laneOpening, or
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
	kindBranchNotice
	kindShortageNotice
	kindHistoryTip
	lastKind = kindHistoryTip
)

// laneOpening describes the dialer of a lane, which sends it again when its topology has changed.
type laneOpening struct {
	Address         string `json:"address"`
	Incarnation     uint64 `json:"incarnation"`
	TopologyVersion uint64 `json:"topology_version"`
	// SourceAddresses are those of its topology, by name. They show to a member with an old topology that a name has passed
	// from a removed member to another node, which has the same raft ID.
	SourceAddresses map[string]string `json:"source_addresses"`
}

func newLaneOpening(address string, placement *topology.Map) laneOpening {
	opening := laneOpening{Address: address, TopologyVersion: placement.Version, SourceAddresses: map[string]string{}}
	for _, node := range listSources(placement) {
		opening.SourceAddresses[node.Name] = node.NodeAddress
	}
	return opening
}

// A member has two connections to each other one, so that heartbeats and votes never queue behind entries.
const (
	laneControl = iota
	laneEntries
	laneCount
)

const (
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
	// dialers holds the opening of each accepted lane.
	dialers map[*wire.Conn]laneOpening
	// reportOrigins and foreignDials are indexed by the dialer's name.
	reportOrigins map[string]reportOrigin
	foreignDials  map[string]foreignDial
	// listedAddresses holds the address of each name in the latest topology that this member or a dialer has.
	listedAddresses map[string]string
	// peers was built from these. members is nil after a change of dialers.
	placement *topology.Map
	members   *membership
	// corked holds the lanes with frames for flushFrames.
	corked []*wire.Conn
}

type peer struct {
	name, address string
	lanes         [laneCount]atomic.Pointer[wire.Conn]
	// redials wakes a lane that waits to dial again.
	redials [laneCount]chan struct{}
	cancel  context.CancelFunc
}

func newTransport(node *Node) *transport {
	return &transport{
		node: node, peers: map[uint64]*peer{}, dialers: map[*wire.Conn]laneOpening{},
		reportOrigins: map[string]reportOrigin{}, foreignDials: map[string]foreignDial{},
	}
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
	for _, other := range members.Members {
		addresses[other.Name] = other.Address
	}
	latest := newLaneOpening("", placement)
	t.listedAddresses = latest.SourceAddresses
	for conn, opening := range t.dialers {
		if addresses[conn.Peer.Name] = opening.Address; opening.TopologyVersion > latest.TopologyVersion {
			latest = opening
		}
	}
	maps.Copy(t.listedAddresses, latest.SourceAddresses)
	maps.Copy(addresses, t.listedAddresses)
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
	ctx, cancel := context.WithTimeout(ctx, recovery.DialTimeout)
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
	var sentPlacement *topology.Map
	sendOpening := func() error {
		placement := t.node.env.Topology.Load()
		if placement == sentPlacement {
			return nil
		}
		sentPlacement = placement
		opening := newLaneOpening(t.node.env.Self.NodeAddress, placement)
		opening.Incarnation = t.node.incarnation
		return conn.Send(kindOpenLane, encodeJSON(opening))
	}
	err := sendOpening()
	lane.Store(conn)
	defer lane.Store(nil)
	for err == nil {
		timeout.Reset(keepaliveTimeout)
		if _, _, err = conn.ReadFrame(); err == nil {
			err = sendOpening()
		}
	}
}

func (t *transport) sendFrame(id uint64, lane int, kind wire.Kind, encode wire.Encoder) (isQueued bool) {
	p := t.peers[id]
	if p == nil {
		return false
	}
	conn := p.lanes[lane].Load()
	if conn == nil || !t.admitCluster(conn, conn.Peer.ClusterID) || conn.GetBacklogBytes() >= maxLaneBacklogBytes {
		return false
	}
	if !slices.Contains(t.corked, conn) {
		conn.Cork()
		t.corked = append(t.corked, conn)
	}
	return conn.SendInline(kind, encode) == nil
}

// flushFrames writes the frames of one turn of the loop, with one call for each lane.
func (t *transport) flushFrames() {
	for _, conn := range t.corked {
		conn.Uncork()
	}
	clear(t.corked)
	t.corked = t.corked[:0]
}

// admitCluster returns false if peerClusterID is that of another cluster, and then closes each lane to and from the peer
// of conn. The handshake admits a member without a cluster ID, which can adopt a different one while the lanes are open.
func (t *transport) admitCluster(conn *wire.Conn, peerClusterID string) bool {
	if t.node.env.Endpoint.CheckClusterID(peerClusterID) == nil {
		return true
	}
	conn.Close()
	for accepted := range t.dialers {
		if accepted.Peer.Name == conn.Peer.Name {
			accepted.Close()
		}
	}
	if p := t.peers[computeMemberID(conn.Peer.Name)]; p != nil {
		for lane := range laneCount {
			if dialed := p.lanes[lane].Load(); dialed != nil {
				dialed.Close()
			}
		}
	}
	return false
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

func encodeJSON(value any) wire.Encoder {
	payload, _ := json.Marshal(value) // Strings and numbers cannot fail.
	return wire.EncodeBytes(payload)
}

func (t *transport) sendJSON(id uint64, kind wire.Kind, value any) {
	t.sendFrame(id, laneControl, kind, encodeJSON(value))
}

func (t *transport) broadcastPoll(request recovery.Poll) {
	t.node.broadcastHistoryQuery()
	for id := range t.peers {
		t.sendJSON(id, kindPoll, request)
	}
}

// isCurrent reports whether the process behind the accepted lane conn still runs and has its name.
func (t *transport) isCurrent(conn *wire.Conn) bool {
	_, isOpen := t.dialers[conn]
	return isOpen && !t.isSuperseded(conn) && t.isConnected(computeMemberID(conn.Peer.Name))
}

func (t *transport) isConnected(id uint64) bool {
	p := t.peers[id]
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
	kind, payload, err := conn.ReadKnownFrame(lastKind)
	switch {
	case err != nil || conn.Peer.Role != topology.RoleSource || conn.Peer.Name == n.env.Self.Name:
	case kind == kindOpenLane:
		t.serveLane(ctx, conn, payload)
	case kind == kindSnapshotStart:
		if err := n.snapshots.receiveSnapshot(conn, payload); err != nil && n.lifetime.Err() == nil {
			n.env.Logger.Warn("receiving a raft snapshot failed", "member", conn.Peer.Name, "error", err)
		}
	}
}

func (t *transport) serveLane(ctx context.Context, conn *wire.Conn, payload []byte) {
	n, id := t.node, computeMemberID(conn.Peer.Name)
	go func() {
		for watch.WaitForTick(ctx, n.env.Self.Name, keepaliveInterval) {
			_ = conn.Send(kindKeepalive, nil)
		}
	}()
	defer n.postEvent(func() {
		if !t.isSuperseded(conn) {
			n.handleDisconnect(id)
		}
		delete(t.dialers, conn)
		t.members = nil
	})
	for kind := kindOpenLane; ; {
		event, err := n.decodeLaneFrame(conn, kind, payload)
		if err != nil {
			n.env.Logger.Warn("closing a connection after an invalid frame", "member", conn.Peer.Name, "error", err)
			return
		}
		isOpening := kind == kindOpenLane
		n.postEvent(func() {
			if t.admitCluster(conn, conn.Peer.ClusterID) && (isOpening || !t.isSuperseded(conn)) {
				event()
			}
		})
		if kind, payload, err = conn.ReadKnownFrame(lastKind); err != nil {
			return
		}
	}
}

func (t *transport) recordOpening(conn *wire.Conn, opening laneOpening) {
	t.dialers[conn], t.members = opening, nil
	t.updatePeers(t.node.env.Topology.Load(), t.node.membership)
	t.requestRedial(computeMemberID(conn.Peer.Name))
}

// isSuperseded reports whether the name of the member behind the accepted lane conn now belongs to another node.
func (t *transport) isSuperseded(conn *wire.Conn) bool {
	address, isListed := t.listedAddresses[conn.Peer.Name]
	return isListed && address != t.dialers[conn].Address
}

// decodeLaneFrame returns the event that handles a frame of the accepted lane conn.
func (n *Node) decodeLaneFrame(conn *wire.Conn, kind wire.Kind, payload []byte) (func(), error) {
	name, id := conn.Peer.Name, computeMemberID(conn.Peer.Name)
	switch kind {
	case kindOpenLane:
		var opening laneOpening
		err := json.Unmarshal(payload, &opening)
		return func() { n.transport.recordOpening(conn, opening) }, err
	case kindRaftMessage:
		message, err := decodeRaftMessage(payload, id, n.id)
		if err == nil && !isLaneMessage(message) {
			err = fmt.Errorf("raft message type=%s is not valid on this connection", message.GetType())
		}
		return func() { n.receiveMessage(id, n.transport.dialers[conn].Incarnation, message) }, err
	case kindPoll:
		var request recovery.Poll
		err := json.Unmarshal(payload, &request)
		return func() { n.answerPoll(name, request) }, err
	case kindReport:
		var answer recovery.Report
		err := json.Unmarshal(payload, &answer)
		return func() { n.receiveReport(conn, answer) }, err
	case kindBranchNotice:
		var notice branchNotice
		err := json.Unmarshal(payload, &notice)
		return func() {
			if n.sharesHistory(id, n.transport.dialers[conn].Incarnation) {
				n.stopOnBranch(notice)
			}
		}, err
	case kindShortageNotice:
		return n.receiveShortageNotice, nil
	case kindHistoryTip:
		var tip historyTip
		err := json.Unmarshal(payload, &tip)
		return func() {
			if n.transport.admitCluster(conn, tip.ClusterID) {
				n.receiveHistoryTip(name, tip)
			}
		}, err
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
