package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// The frames of wire.ServiceConnector. The acceptor sends its reports of servers, in JSON, and, if it holds rows, its
// state. It then answers a request for a copy, if one comes, with an index, rows and an end. Each payload starts
// with codec.Fields.
const (
	kindState wire.Kind = iota + 1
	// kindCopy carries the lowest index that the copy may have.
	kindCopy
	kindIndex
	kindRows
	kindEnd
	kindServers
	lastKind = kindServers
)

const (
	// peerTimeout covers the four round trips of a call, of up to 1 s each. fetchPeers waits only for peerWaitTimeout.
	peerTimeout     = 5 * time.Second
	peerWaitTimeout = 500 * time.Millisecond
	// copyTimeout bounds the wait for each frame of a copy.
	copyTimeout = 10 * time.Second
	// maxPeerLag is the lag from which a peer is asked for no copy.
	maxPeerLag = 3 * time.Second
)

// peerCalls holds the calls of one session, or of the probes, by the name of the peer.
type peerCalls struct {
	mutex sync.Mutex
	// pending holds a channel that is closed at the end of the call. answers has the last call's result, if it succeeded.
	pending map[string]chan struct{}
	answers map[string]peer
}

// peer is another connector that holds rows.
type peer struct {
	node topology.Node
	// checkpoint and isComplete are the results of its getReport.
	checkpoint *checkpoint
	isComplete bool
	// serverStart is that of the session that streams, or 0 without one.
	serverStart int64
}

func writePeerFrame(conn *wire.Conn, kind wire.Kind, body []byte) error {
	return conn.Write(kind, func(buffer []byte) []byte { return append(codec.EndFields(buffer), body...) })
}

func readPeerFrame(conn *wire.Conn) (kind wire.Kind, body []byte, _ error) {
	kind, payload, err := conn.ReadKnownFrame(lastKind)
	decoder := codec.NewDecoder(payload)
	decoder.SkipFields()
	return kind, decoder.ReadRemaining(), cmp.Or(err, decoder.Finish())
}

func (c *Connector) servePeer(ctx context.Context, conn *wire.Conn) {
	// The checkpoint is read last, so that it covers everything that an ended session has published.
	var serverStart int64
	if s := c.streaming.Load(); s != nil {
		serverStart = s.serverStart
	}
	own, isComplete := c.getReport()
	watchdog := time.AfterFunc(copyTimeout, conn.Close)
	defer watchdog.Stop()
	send := func(kind wire.Kind, payload []byte) bool {
		watchdog.Reset(copyTimeout)
		return writePeerFrame(conn, kind, payload) == nil
	}
	if servers, err := c.fence.encodeServers(); err != nil || !send(kindServers, servers) || own == nil {
		return
	}
	send(kindState, own.appendTo(codec.AppendUint(codec.AppendBool(nil, isComplete), serverStart)))
	kind, payload, err := readPeerFrame(conn)
	decoder := codec.NewDecoder(payload)
	minIndex := freshness.CommitIndex(decoder.ReadUint())
	if err != nil || kind != kindCopy || !c.GetTracker().WaitForPosition(ctx, minIndex) || !c.isServing.Load() {
		return
	}
	snapshot, err := c.OpenSnapshot(change.Filter{Slots: keyspace.AllSlots, IncludesPrivate: true})
	if err != nil {
		return
	}
	defer func() { _ = snapshot.Close() }()
	for isOpen := send(kindIndex, codec.AppendUint(nil, snapshot.GetIndex())); isOpen; {
		rows, err := snapshot.ReadRows(batchBytes)
		if errors.Is(err, io.EOF) {
			send(kindEnd, nil)
		}
		isOpen = err == nil && send(kindRows, rows)
	}
}

// dialPeer returns a connection that closes when ctx ends.
func (c *Connector) dialPeer(ctx context.Context, node topology.Node) (*wire.Conn, peer, error) {
	requestedAt := time.Now()
	conn, err := c.env.Endpoint.Dial(ctx, node.NodeAddress, wire.ServiceConnector)
	if err != nil {
		return nil, peer{}, err
	}
	context.AfterFunc(ctx, conn.Close)
	_, payload, err := readPeerFrame(conn)
	if err == nil {
		err = c.fence.mergeServers(payload, requestedAt)
	}
	if err == nil {
		_, payload, err = readPeerFrame(conn)
	}
	if err != nil {
		return nil, peer{}, err
	}
	decoder := codec.NewDecoder(payload)
	state := peer{node: node, isComplete: decoder.ReadBool(), serverStart: int64(decoder.ReadUint())}
	state.checkpoint, err = decodeCheckpoint(decoder.ReadRemaining())
	return conn, state, err
}

// fetchPeers returns the peers that have answered, those of the connector's own region first. A slow call continues
// until ctx ends, and its answer is in a later result.
func (c *Connector) fetchPeers(ctx context.Context, calls *peerCalls) (peers []peer) {
	waitCtx, cancel := context.WithTimeout(ctx, peerWaitTimeout)
	defer cancel()
	nodes := slices.DeleteFunc(slices.Clone(members.List(c.env.Topology.Load())), func(node topology.Node) bool { return node.Name == c.env.Self.Name })
	var pending []chan struct{}
	for _, node := range nodes {
		pending = append(pending, c.startPeerCall(ctx, calls, node))
	}
	for _, ended := range pending {
		select {
		case <-ended:
		case <-waitCtx.Done():
		}
	}
	calls.mutex.Lock()
	defer calls.mutex.Unlock()
	for _, node := range nodes {
		if state, hasAnswered := calls.answers[node.Name]; hasAnswered && node.Region == c.env.Self.Region {
			peers = slices.Insert(peers, 0, state)
		} else if hasAnswered {
			peers = append(peers, state)
		}
	}
	return peers
}

// startPeerCall calls node unless a call is pending, and returns a channel that is closed when that ends.
func (c *Connector) startPeerCall(ctx context.Context, calls *peerCalls, node topology.Node) chan struct{} {
	calls.mutex.Lock()
	defer calls.mutex.Unlock()
	if calls.pending == nil {
		calls.pending, calls.answers = map[string]chan struct{}{}, map[string]peer{}
	}
	if calls.pending[node.Name] != nil {
		return calls.pending[node.Name]
	}
	ended := make(chan struct{})
	calls.pending[node.Name] = ended
	go func() {
		defer close(ended)
		ctx, cancel := context.WithTimeout(ctx, peerTimeout)
		defer cancel()
		_, state, err := c.dialPeer(ctx, node)
		calls.mutex.Lock()
		defer calls.mutex.Unlock()
		delete(calls.pending, node.Name)
		delete(calls.answers, node.Name)
		if err == nil {
			calls.answers[node.Name] = state
			c.fence.recordConnector(node.Name, state.checkpoint, state.serverStart)
		}
	}()
	return ended
}

// selectCopySource returns the first of peers that streams the current snapshot without a lag, since a copy waits for
// the position of the new slot.
func (s *session) selectCopySource(peers []peer) (_ topology.Node, isFound bool) {
	peers = slices.DeleteFunc(peers, func(p peer) bool { return p.serverStart != s.serverStart || !s.isCurrent(p.checkpoint) })
	for _, candidate := range peers {
		if !slices.ContainsFunc(peers, func(other peer) bool { return candidate.checkpoint.isFarBehind(other.checkpoint) }) {
			return candidate.node, true
		}
	}
	return topology.Node{}, false
}

// copyFromPeer creates the slot first, so that it reaches back to the last commit of the copy.
func (s *session) copyFromPeer(ctx context.Context, node topology.Node) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start, _, err := s.createSlot(ctx, false)
	if err != nil {
		return err
	}
	s.setActivity("a copy of the rows from %s", node.Name)
	watchdog := time.AfterFunc(copyTimeout, cancel)
	defer watchdog.Stop()
	conn, _, err := s.dialPeer(ctx, node)
	if err == nil {
		// start is the end of a record, so a commit that ends after it also starts at or after it.
		err = writePeerFrame(conn, kindCopy, codec.AppendUint(nil, s.offset+uint64(start)+1))
	}
	if err == nil {
		err = s.receiveCopy(ctx, conn, watchdog)
	}
	if err != nil {
		return fmt.Errorf("copy the rows from %s: %w", node.Name, err)
	}
	s.metrics.loadCount.WithLabelValues("peer").Inc()
	if copied := s.checkpoint.Load(); !s.isCurrent(copied) || copied.last.lsn < start {
		return fmt.Errorf("the copy from %s belongs to another snapshot", node.Name)
	}
	return s.checkFence()
}

func (s *session) receiveCopy(ctx context.Context, conn *wire.Conn, watchdog *time.Timer) error {
	_, payload, err := readPeerFrame(conn)
	if err != nil {
		return err
	}
	decoder := codec.NewDecoder(payload)
	return s.restoreRows(ctx, freshness.CommitIndex(decoder.ReadUint()), func() (change.Batch, error) {
		watchdog.Reset(copyTimeout)
		switch kind, rows, err := readPeerFrame(conn); {
		case err != nil:
			// The error must not pass for the io.EOF that completes the copy.
			return nil, errors.New("the connection failed: " + err.Error())
		case kind == kindEnd:
			watchdog.Stop()
			return nil, io.EOF
		default:
			return slices.Clone(rows), nil
		}
	})
}
