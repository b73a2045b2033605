package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	snapshotChunkBytes = 256 << 10
	// snapshotIdleTimeout bounds the wait for one chunk, and snapshotCommitTimeout that for Restore.Commit.
	snapshotIdleTimeout   = 5 * time.Second
	snapshotCommitTimeout = 10 * time.Minute
	snapshotRetryDelay    = 250 * time.Millisecond
)

// snapshotTransfers streams the state machine to members that the log no longer reaches, each on a
// connection of its own.
type snapshotTransfers struct {
	node *Node
	// bandwidth is shared by all outgoing transfers.
	bandwidth *rate.Limiter
	// restoreLock is held while a Restore is open.
	restoreLock chan struct{}
	// outgoing holds the running transfer to each member. Only the loop goroutine uses it.
	outgoing map[uint64]*outgoingTransfer
}

type outgoingTransfer struct {
	term   uint64
	cancel context.CancelFunc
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
	if previous := s.outgoing[id]; previous != nil {
		previous.cancel()
	}
	ctx, cancel := context.WithCancel(n.lifetime)
	transfer := &outgoingTransfer{term: request.GetTerm(), cancel: cancel}
	s.outgoing[id] = transfer
	n.goroutines.Go(func() {
		defer cancel()
		outcome := raft.SnapshotFinish
		if err := s.sendSnapshot(ctx, target, request); err != nil {
			if outcome = raft.SnapshotFailure; ctx.Err() == nil {
				n.env.Logger.Warn("sending a raft snapshot failed", "member", target.name, "error", err)
			}
			watch.Sleep(ctx, snapshotRetryDelay)
		}
		n.postEvent(func() {
			if s.outgoing[id] == transfer {
				delete(s.outgoing, id)
				n.raft.ReportSnapshot(id, outcome)
			}
		})
	})
}

// cancelObsolete ends the transfers of earlier terms, and those to members that no longer answer.
func (s *snapshotTransfers) cancelObsolete() {
	for id, transfer := range s.outgoing {
		if transfer.term != s.node.writes.hardState.Term || s.node.tickCount > s.node.getFollower(id).responsiveEndTick+4*responsiveTicks {
			transfer.cancel()
		}
	}
}

func (s *snapshotTransfers) sendSnapshot(ctx context.Context, target *peer, request *raftpb.Message) error {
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
		return encodeRaftMessage(message)(codec.AppendUint(buffer, rows.GetIndex()))
	})
	if err == nil {
		err = s.sendRows(ctx, conn, rows)
	}
	if err = errors.Join(err, rows.Close()); err != nil {
		return err
	}
	defer time.AfterFunc(snapshotCommitTimeout, conn.Close).Stop()
	_, _, err = conn.ReadFrame()
	return err
}

// sendRows ends with a checksum of all rows.
func (s *snapshotTransfers) sendRows(ctx context.Context, conn *wire.Conn, rows change.Snapshot) error {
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
	}
	return conn.Write(kindSnapshotEnd, wire.EncodeBytes(checksum.Sum(nil)))
}

// receiveSnapshot replaces the state machine first and tells raft afterwards. A snapshot holds only
// committed data, so a crash in between, or raft ignoring it, merely leaves the machine ahead of the log.
func (s *snapshotTransfers) receiveSnapshot(conn *wire.Conn, header []byte) error {
	n := s.node
	decoder := codec.NewDecoder(header)
	index := freshness.CommitIndex(decoder.ReadBoundedUint(uint64(freshness.MaxCommitIndex)))
	message, err := decodeRaftMessage(decoder.ReadRemaining(), computeMemberID(conn.Peer.Name), n.id)
	if err != nil || message.GetType() != raftpb.MsgSnap {
		return errors.Join(codec.ErrMalformed, err)
	}
	state, err := decodeAppliedState(message.GetSnapshot())
	if err != nil {
		return err
	}
	select {
	case s.restoreLock <- struct{}{}:
		defer func() { <-s.restoreLock }()
	default:
		return errors.New("another snapshot is being restored, or the member has stopped")
	}
	restore, err := n.applier.machine.BeginRestore(index)
	if err != nil {
		return err
	}
	if err := errors.Join(receiveRows(conn, restore), n.lifetime.Err()); err != nil {
		restore.Abort()
		return err
	}
	if err := s.commitRestore(restore, state); err != nil {
		n.stop(fmt.Errorf("restore the snapshot at index=%d: %w", state.Index, err))
		return err
	}
	n.env.Logger.Info("raft snapshot restored", "index", state.Index, "member", conn.Peer.Name)
	n.postEvent(func() {
		n.stepRaft(message)
		n.observeLeaderMessage(message)
		n.processReady()
	})
	defer time.AfterFunc(snapshotIdleTimeout, conn.Close).Stop()
	return conn.Write(kindSnapshotEnd, nil)
}

func receiveRows(conn *wire.Conn, restore change.Restore) error {
	checksum := xxh3.New()
	for {
		timeout := time.AfterFunc(snapshotIdleTimeout, conn.Close)
		kind, payload, err := conn.ReadFrame()
		timeout.Stop()
		switch {
		case err != nil:
			return err
		case kind == kindSnapshotEnd && slices.Equal(payload, checksum.Sum(nil)):
			return nil
		case kind != kindSnapshotRows:
			return fmt.Errorf("%w: snapshot checksum mismatch or unexpected frame kind=%d", codec.ErrMalformed, kind)
		case len(payload) == 0:
			continue
		}
		_, _ = checksum.Write(payload)
		rows := change.Batch(slices.Clone(payload))
		if err := rows.Validate(); err != nil {
			return err
		}
		if err := restore.AddRows(rows); err != nil {
			return err
		}
	}
}

// commitRestore ends restore. On success the machine durably includes state.
func (s *snapshotTransfers) commitRestore(restore change.Restore, state appliedState) error {
	machine, isCommitted := s.node.applier, false
	err := machine.runExclusively(s.node.lifetime, func() (err error) {
		if err := s.node.adoptClusterID(state.membership); err != nil {
			return err
		}
		if isCommitted = state.Index > machine.machineIndex.Load(); isCommitted {
			err = restore.Commit()
		} else {
			err = machine.machine.Sync()
		}
		if err == nil {
			machine.machineIndex.Store(machine.machine.GetAppliedIndex())
			machine.recordState(state)
		}
		return err
	})
	if !isCommitted {
		restore.Abort()
	}
	return err
}

// waitForRestore returns once no Restore is open, and prevents further ones.
func (s *snapshotTransfers) waitForRestore() { s.restoreLock <- struct{}{} }

// adoptSnapshot follows raft after it has accepted a snapshot, which the machine already includes.
func (n *Node) adoptSnapshot(snapshot *raftpb.Snapshot) {
	state, err := decodeAppliedState(snapshot)
	if err != nil {
		n.stop(err)
		return
	}
	n.applied, n.membership = state, state.membership
}
