package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"golang.org/x/time/rate"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/scratch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	snapshotChunkBytes = 256 << 10
	// snapshotIdleTimeout bounds the wait for one chunk, and snapshotCommitTimeout that for
	// Restore.Commit and the spooled entries.
	snapshotIdleTimeout   = 5 * time.Second
	snapshotCommitTimeout = 10 * time.Minute
	snapshotRetryDelay    = 250 * time.Millisecond
)

// snapshotTransfers streams the state machine to members that the log no longer reaches, each on a
// connection of its own. The entries committed meanwhile travel between the rows, so a transfer can take
// longer than the log is retained. It holds only committed data, so it also continues after a change of leader.
type snapshotTransfers struct {
	node *Node
	// bandwidth is shared by all outgoing transfers.
	bandwidth *rate.Limiter
	// restoreLock is held while a Restore is open.
	restoreLock chan struct{}
	incoming    atomic.Pointer[incomingTransfer]
	shortage    spaceShortage

	// Only the loop goroutine uses the remaining fields. outgoing holds the running transfer to each member.
	outgoing        map[uint64]*outgoingTransfer
	shortageEndTick int
}

type outgoingTransfer struct {
	cancel context.CancelFunc
	// connectedTick is when the member last had a lane.
	connectedTick int
	// sentIndex is the last entry that the transfer no longer needs.
	sentIndex atomic.Uint64
}

func newSnapshotTransfers(node *Node) *snapshotTransfers {
	return &snapshotTransfers{
		node: node, bandwidth: rate.NewLimiter(rate.Limit(node.limits.snapshotBytesPerSecond), snapshotChunkBytes),
		restoreLock: make(chan struct{}, 1), outgoing: map[uint64]*outgoingTransfer{},
	}
}

// startSending handles a MsgSnap from raft.
func (s *snapshotTransfers) startSending(request *raftpb.Message) {
	n, id := s.node, request.GetTo()
	target := n.transport.peers[id]
	if target == nil {
		n.raft.ReportSnapshot(id, raft.SnapshotFailure)
		return
	}
	if s.outgoing[id] != nil {
		return // Its end reports the outcome.
	}
	ctx, cancel := context.WithCancel(n.lifetime)
	transfer := &outgoingTransfer{cancel: cancel, connectedTick: n.tickCount}
	transfer.sentIndex.Store(n.applied.Index)
	s.outgoing[id] = transfer
	n.goroutines.Go(func() {
		defer cancel()
		defer s.shortage.beginTransfer()()
		outcome := raft.SnapshotFinish
		if err := s.sendSnapshot(ctx, target, request, &transfer.sentIndex); err != nil {
			outcome = raft.SnapshotFailure
			if errors.Is(err, scratch.ErrQuotaExceeded) {
				s.shortage.recordShortage()
			}
			if ctx.Err() == nil {
				n.env.Logger.Warn("sending a raft snapshot failed", "member", target.name, "error", err)
			}
			watch.Sleep(ctx, snapshotRetryDelay)
		}
		n.postEvent(func() {
			delete(s.outgoing, id)
			n.raft.ReportSnapshot(id, outcome)
		})
	})
}

// cancelObsolete ends the transfers to members that have caught up, and to those that no longer answer.
func (s *snapshotTransfers) cancelObsolete() {
	for id, transfer := range s.outgoing {
		if s.node.transport.isConnected(id) {
			transfer.connectedTick = s.node.tickCount
		}
		if s.node.getProgress(id).State == tracker.StateReplicate || s.node.tickCount > transfer.connectedTick+2*responsiveTicks {
			transfer.cancel()
		}
	}
}

func (s *snapshotTransfers) sendSnapshot(ctx context.Context, target *peer, request *raftpb.Message, sentIndex *atomic.Uint64) error {
	conn, err := s.node.transport.dialPeer(ctx, target)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	var rows change.Snapshot
	var state appliedState
	machine := s.node.applier
	err = machine.runExclusively(ctx, func() (err error) {
		state = machine.state
		if _, isMember := state.membership.findMember(target.name); !isMember {
			return fmt.Errorf("the membership at applied_index=%d does not list the member yet", state.Index)
		}
		rows, err = machine.machine.OpenSnapshot()
		return err
	})
	if err != nil {
		return err
	}
	message := &raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: request.From, To: request.To, Term: request.Term, Snapshot: state.buildSnapshot()}
	err = conn.Write(kindSnapshotStart, func(buffer []byte) []byte {
		return encodeRaftMessage(message)(codec.AppendUint(codec.AppendUint(buffer, s.node.incarnation), rows.GetIndex()))
	})
	// A failed read closes conn, so the transfer ends with the receiver's, and the next one starts within shortageTimeout.
	outcomes := make(chan error, 1)
	s.node.goroutines.Go(func() {
		_, _, err := conn.ReadKnownFrame(lastKind)
		outcomes <- err
	})
	sentIndex.Store(state.Index)
	entries := &entrySender{node: s.node, conn: conn, sentIndex: sentIndex}
	if err == nil {
		err = s.sendRows(ctx, conn, rows, entries)
	}
	if err = errors.Join(err, rows.Close()); err != nil {
		return err
	}
	defer time.AfterFunc(snapshotCommitTimeout, conn.Close).Stop()
	s.node.goroutines.Go(func() {
		for watch.Sleep(ctx, tickInterval) {
			if entries.sendCommitted() != nil {
				return
			}
		}
	})
	return <-outcomes
}

// entrySender sends the log that follows a snapshot.
type entrySender struct {
	node      *Node
	conn      *wire.Conn
	sentIndex *atomic.Uint64
}

// sendCommitted sends the entries that are committed at the start of the call.
func (s *entrySender) sendCommitted() error {
	for endIndex := uint64(math.MaxUint64); s.sentIndex.Load() < endIndex; {
		message := &raftpb.Message{}
		err := s.node.callLoop(func() (err error) {
			endIndex = min(endIndex, s.node.log.GetHardState().Commit)
			message.Entries, err = s.node.log.Entries(s.sentIndex.Load()+1, endIndex+1, maxMessageBytes)
			return err
		})
		if err == nil && len(message.Entries) > 0 {
			err = s.conn.Write(kindSnapshotEntries, encodeRaftMessage(message))
		}
		if err != nil {
			return fmt.Errorf("send the entries after index=%d: %w", s.sentIndex.Load(), err)
		}
		s.sentIndex.Add(uint64(len(message.Entries)))
	}
	return nil
}

// sendRows ends with a checksum of all rows.
func (s *snapshotTransfers) sendRows(ctx context.Context, conn *wire.Conn, rows change.Snapshot, entries *entrySender) error {
	checksum := xxh3.New()
	for isLast := false; !isLast; {
		chunk, err := rows.ReadRows(snapshotChunkBytes)
		if isLast = errors.Is(err, io.EOF); err != nil && !isLast {
			return err
		}
		for remaining := len(chunk); remaining > 0; remaining -= snapshotChunkBytes {
			if err := s.bandwidth.WaitN(ctx, min(remaining, snapshotChunkBytes)); err != nil {
				return err
			}
		}
		_, _ = checksum.Write(chunk)
		if err := conn.Write(kindSnapshotRows, wire.EncodeBytes(chunk)); err != nil {
			return err
		}
		s.node.metrics.snapshotBytes.Add(float64(len(chunk)))
		if err := entries.sendCommitted(); err != nil {
			return err
		}
	}
	return conn.Write(kindSnapshotEnd, wire.EncodeBytes(checksum.Sum(nil)))
}
