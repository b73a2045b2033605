package consensus

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
	"github.com/betterfield/freshpath/internal/store/scratch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

var (
	errEarlierEpoch = errors.New("the snapshot and the member's state are from different epochs")
	errOtherHistory = errors.New("the sender is not known to share the member's history")
)

// receiveSnapshot replaces the state machine first and tells raft afterwards. A snapshot holds only
// committed data, so a crash in between, or raft ignoring it, merely leaves the machine ahead of the log.
func (s *snapshotTransfers) receiveSnapshot(conn *wire.Conn, header []byte) error {
	n := s.node
	decoder := codec.NewDecoder(header)
	incarnation := decoder.ReadUint()
	index := freshness.CommitIndex(decoder.ReadBoundedUint(uint64(freshness.MaxCommitIndex)))
	message, err := decodeRaftMessage(decoder.ReadRemaining(), computeMemberID(conn.Peer.Name), n.id)
	if err != nil || message.GetType() != raftpb.MsgSnap {
		return errors.Join(codec.ErrMalformed, err)
	}
	state, err := decodeAppliedState(message.GetSnapshot())
	if err != nil {
		return err
	}
	err = n.callLoop(func() error {
		if !n.admitMessage(message.GetFrom(), incarnation, message) {
			return errOtherHistory
		}
		return nil
	})
	if err == nil {
		err = s.acquireRestoreLock(conn, message.GetTerm())
	}
	if err != nil {
		return err
	}
	defer func() { <-s.restoreLock }()
	defer s.shortage.beginTransfer()()
	spool := &entrySpool{isOptional: s.shortage.isActive()}
	if spool.file, err = scratch.CreateSpool(n.env.FileSystem, n.getDataPath(spoolFileName)); err != nil {
		return err
	}
	defer spool.discard()
	restore, err := n.applier.machine.BeginRestore(index)
	if err != nil {
		return err
	}
	if err = s.receiveRows(&incomingTransfer{conn: conn, term: message.GetTerm()}, restore, spool); err == nil {
		err = n.callLoop(func() error {
			if n.getComparison(message.GetFrom()).hasConflict {
				return errOtherHistory
			}
			return nil
		})
	}
	if err != nil {
		restore.Abort()
		return err
	}
	var receiver sync.WaitGroup
	defer receiver.Wait()
	defer conn.Close()
	receiver.Go(func() { receiveEntries(conn, spool.file) })
	if err = s.commitRestore(restore, state, message.GetTerm()); err == nil {
		state, err = s.applySpool(spool.file, state)
	} else if errors.Is(err, errEarlierEpoch) {
		return err
	}
	if err != nil {
		n.stop(fmt.Errorf("restore the snapshot at index=%d: %w", state.Index, err))
		return err
	}
	n.env.Logger.Info("raft snapshot restored", "index", state.Index, "member", conn.Peer.Name)
	message.Snapshot = state.buildSnapshot()
	n.postEvent(func() { n.stepSnapshot(message) })
	defer time.AfterFunc(snapshotIdleTimeout, conn.Close).Stop()
	defer receiver.Wait() // The sender closes the connection.
	return conn.Write(kindSnapshotEnd, nil)
}

// stepSnapshot passes a restored snapshot to raft, which would ignore that of an earlier term. It acknowledges
// one to the present leader only if its last entry is that leader's, because a deposed leader can lack the others.
func (n *Node) stepSnapshot(message *raftpb.Message) {
	state, snapshotTerm := n.raft.BasicStatus(), message.GetSnapshot().GetMetadata().GetTerm()
	if term := max(state.GetTerm(), snapshotTerm); message.GetTerm() < term &&
		recovery.ComputeEpoch(message.GetTerm()) == recovery.ComputeEpoch(term) {
		message.From, message.Term = &state.Lead, &term
		if state.Lead == raft.None || snapshotTerm != state.GetTerm() {
			message.From = new(uint64(abstentionID))
			n.stepRaft(message)
			_ = n.raft.ForgetLeader()
			n.processReady()
			return
		}
	}
	if n.admitLeader(message.GetFrom(), message.GetTerm()) {
		n.stepRaft(message)
		n.observeLeaderMessage(message)
		n.processReady()
	}
}

// entrySpool holds the entries that arrive between the rows.
type entrySpool struct {
	// file is nil after discard.
	file *scratch.Spool
	// isOptional says that the feed is slowed already. If it still does not fit, the leader's log has to hold it.
	isOptional bool
}

func (s *entrySpool) appendEntries(encoded []byte) error {
	if s.file == nil {
		return nil
	}
	err := s.file.AppendRecord(encoded)
	if s.isOptional && errors.Is(err, scratch.ErrQuotaExceeded) {
		s.discard()
		return nil
	}
	return err
}

func (s *entrySpool) discard() {
	if s.file != nil {
		_ = s.file.Close()
		s.file = nil
	}
}

// receiveEntries ends at the first error, after which raft sends the remaining entries. It drops them if spool is nil.
func receiveEntries(conn *wire.Conn, spool *scratch.Spool) {
	for {
		if kind, payload, err := conn.ReadKnownFrame(lastKind); err != nil || kind != kindSnapshotEntries ||
			spool != nil && spool.AppendRecord(payload) != nil {
			return
		}
	}
}

// applySpool applies the entries that follow state until none is left, and returns the durable result.
func (s *snapshotTransfers) applySpool(spool *scratch.Spool, state appliedState) (appliedState, error) {
	if spool == nil {
		return state, nil
	}
	for machine := s.node.applier; ; {
		record, err := spool.ReadRecord()
		if err != nil {
			return state, err
		} else if record == nil {
			return state, machine.machine.Sync()
		}
		batch, err := decodeSpooledEntries(record, state)
		if err == nil {
			err = machine.runExclusively(s.node.lifetime, func() error { return machine.applyEntries(batch) })
		}
		if err != nil {
			return state, err
		}
		state = batch.end
	}
}

func decodeSpooledEntries(record []byte, start appliedState) (*applyBatch, error) {
	message, batch := &raftpb.Message{}, &applyBatch{end: start}
	err := proto.Unmarshal(record, message)
	for _, entry := range message.GetEntries() {
		if err != nil || entry.GetIndex() != batch.end.Index+1 {
			return nil, errors.Join(err, fmt.Errorf("%w: the entry after index=%d", codec.ErrMalformed, batch.end.Index))
		}
		if entry.GetType() != raftpb.EntryNormal {
			batch.end.membership, err = decodeMembershipEntry(entry)
		}
		batch.addEntry(entry, batch.end.membership)
	}
	return batch, err
}

func (s *snapshotTransfers) receiveRows(transfer *incomingTransfer, restore change.Restore, spool *entrySpool) error {
	s.incoming.Store(transfer)
	defer s.incoming.Store(nil)
	checksum := xxh3.New()
	for {
		stopStallCheck := transfer.conn.CloseOnStall(snapshotIdleTimeout)
		transfer.isReading.Store(true)
		kind, payload, err := transfer.conn.ReadKnownFrame(lastKind)
		transfer.isReading.Store(false)
		stopStallCheck()
		switch {
		case err != nil:
			return err
		case kind == kindSnapshotEnd && slices.Equal(payload, checksum.Sum(nil)):
			return nil
		case kind == kindSnapshotEntries:
			if err := spool.appendEntries(payload); err != nil {
				s.shortage.recordShortage()
				return err
			}
			continue
		case kind != kindSnapshotRows:
			return fmt.Errorf("%w: snapshot checksum mismatch or unexpected frame kind=%d", codec.ErrMalformed, kind)
		case len(payload) == 0:
			continue
		}
		transfer.rowBytes.Add(int64(len(payload)))
		_, _ = checksum.Write(payload)
		rows := change.Batch(slices.Clone(payload))
		if err := rows.Validate(); err != nil {
			return err
		}
		if err := restore.AddRows(rows); err != nil {
			s.shortage.startBackoff()
			return err
		}
	}
}

// commitRestore ends restore. On success the machine durably includes state.
func (s *snapshotTransfers) commitRestore(restore change.Restore, state appliedState, senderTerm uint64) error {
	machine, isCommitted := s.node.applier, false
	err := machine.runExclusively(s.node.lifetime, func() (err error) {
		if err := s.node.adoptClusterID(state.membership); err != nil {
			return err
		}
		// A snapshot of an earlier epoch can hold a history that has been declared lost.
		ownTerm := max(s.node.GetStatus().Term, machine.getPosition().Term)
		if recovery.ComputeEpoch(senderTerm) < recovery.ComputeEpoch(ownTerm) {
			return errEarlierEpoch
		}
		if isCommitted = state.Index > machine.getPosition().Index; isCommitted {
			if err = restore.Commit(); err == nil {
				err = machine.loadPosition()
			}
		} else if position := machine.getPosition(); recovery.ComputeEpoch(position.Term) <
			recovery.ComputeEpoch(state.Term) {
			return errEarlierEpoch
		} else {
			err = machine.machine.Sync()
		}
		if err == nil {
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
