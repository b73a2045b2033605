package consensus

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// The first byte of a normal entry that is not empty.
const (
	tagData byte = iota
	// tagRestartNonce precedes the incarnation of a recovering member.
	tagRestartNonce
	// tagKeptIndex precedes the keptIndex for StateMachine.StartEpoch. An earlier release applies it as an empty entry.
	tagKeptIndex
)

func encodeRestartNonce(incarnation uint64) []byte {
	return binary.LittleEndian.AppendUint64([]byte{tagRestartNonce}, incarnation)
}

// attachKeptIndex writes this new leader's commit index into the empty entry that starts its term, if that entry can
// start an epoch. The entries in between were not known to be committed, so the lost history can have other commits at
// their indexes. raft shares entries with its log and its messages, so this must precede the handling of those.
func (n *Node) attachKeptIndex(entries []*raftpb.Entry) {
	term := n.raft.BasicStatus().GetTerm()
	i := slices.IndexFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetTerm() == term })
	// The whole log of a sole voter is committed.
	if i >= 0 && recovery.ComputeEpoch(term) > recovery.ComputeEpoch(n.applier.getPosition().Term) && n.membership.countVoters() > 1 {
		_, keptIndex := n.applier.machine.GetLineage()
		entries[i].Data = binary.LittleEndian.AppendUint64([]byte{tagKeptIndex}, uint64(keptIndex))
	}
}

// appliedState is a committed position and the membership as of it.
type appliedState struct {
	raftlog.Position
	membership *membership
}

func (s appliedState) buildSnapshot() *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Data:     s.membership.encode(),
		Metadata: &raftpb.SnapshotMetadata{Index: new(s.Index), Term: new(s.Term), ConfState: s.membership.buildConfState()},
	}
}

func decodeAppliedState(snapshot *raftpb.Snapshot) (appliedState, error) {
	members, err := decodeMembership(snapshot.GetData())
	position := raftlog.Position{Term: snapshot.GetMetadata().GetTerm(), Index: snapshot.GetMetadata().GetIndex()}
	return appliedState{Position: position, membership: members}, err
}

// applier serializes the use of the state machine.
type applier struct {
	machine StateMachine
	batches chan *applyBatch
	// machinePosition is the machine's last entry. It exceeds state.Index while the log is behind, and the
	// term may then be only the first one of the machine's epoch.
	machinePosition atomic.Pointer[raftlog.Position]
	// lock guards machine and state. It is a channel because its holder waits for the disk.
	lock  chan struct{}
	state appliedState
}

// applyQueue hands committed entries to the applier. maxApplyBatchBytes bounds it.
type applyQueue struct {
	pending applyBatch
	isBusy  bool
}

type applyBatch struct {
	entries   []Entry
	end       appliedState
	responses []*raftpb.Message
	// hasOwnNonce says that an entry carries this process's restart nonce.
	hasOwnNonce bool
	// keptIndexes holds the value of each entry with tagKeptIndex, by Entry.Index.
	keptIndexes map[uint64]freshness.CommitIndex
}

// addEntry takes the next entry and the membership as of it.
func (b *applyBatch) addEntry(entry *raftpb.Entry, members *membership) {
	committed := Entry{Index: entry.GetIndex(), Term: entry.GetTerm()}
	if data := entry.GetData(); entry.GetType() == raftpb.EntryNormal && len(data) > 0 && data[0] == tagData {
		committed.Data = data[1:]
	} else if entry.GetIndex() == recovery.BootstrapIndex {
		committed.Data = decodeInitialData(entry)
	} else if entry.GetType() == raftpb.EntryNormal && len(data) == 1+8 && data[0] == tagKeptIndex {
		if b.keptIndexes == nil {
			b.keptIndexes = map[uint64]freshness.CommitIndex{}
		}
		b.keptIndexes[committed.Index] = freshness.CommitIndex(binary.LittleEndian.Uint64(data[1:]))
	}
	b.entries, b.end = append(b.entries, committed), appliedState{Position: getPosition(entry), membership: members}
}

func newApplier(machine StateMachine, state appliedState, log *raftlog.Log) (*applier, error) {
	a := &applier{machine: machine, batches: make(chan *applyBatch, 1), lock: make(chan struct{}, 1), state: state}
	if err := a.loadPosition(); err != nil {
		return nil, err
	}
	position := a.getPosition()
	if term, err := log.Term(position.Index); err == nil && term > position.Term &&
		recovery.ComputeEpoch(term) == recovery.ComputeEpoch(position.Term) {
		a.machinePosition.Store(&raftlog.Position{Term: term, Index: position.Index})
	}
	return a, nil
}

func (a *applier) loadPosition() error {
	epoch, err := a.machine.ReadEpoch()
	a.machinePosition.Store(&raftlog.Position{Term: epoch << recovery.EpochShift, Index: a.machine.GetAppliedIndex()})
	return err
}

func (a *applier) getPosition() raftlog.Position { return *a.machinePosition.Load() }

// runExclusively calls use while no other goroutine uses the state machine.
func (a *applier) runExclusively(ctx context.Context, use func() error) error {
	select {
	case a.lock <- struct{}{}:
		defer func() { <-a.lock }()
		return use()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// recordState notes that the machine includes state. The caller holds the lock.
func (a *applier) recordState(state appliedState) {
	if position := a.getPosition(); state.Index > position.Index || state.Index == position.Index && state.Term > position.Term {
		a.machinePosition.Store(&state.Position)
	}
	if state.Index > a.state.Index {
		a.state = state
	}
}

func skipEntriesThrough(entries []Entry, index uint64) []Entry {
	return entries[sort.Search(len(entries), func(i int) bool { return entries[i].Index > index }):]
}

func (a *applier) applyEntries(batch *applyBatch) error {
	position := a.getPosition()
	entries, epoch := skipEntriesThrough(batch.entries, position.Index), recovery.ComputeEpoch(position.Term)
	for len(entries) > 0 {
		if next := recovery.ComputeEpoch(entries[0].Term); next > epoch {
			keptIndex, isKnown := batch.keptIndexes[entries[0].Index]
			if !isKnown {
				keptIndex = freshness.MaxCommitIndex
			}
			if err := a.machine.StartEpoch(next, keptIndex); err != nil {
				return fmt.Errorf("start epoch=%d at index=%d: %w", next, entries[0].Index, err)
			}
			epoch = next
		}
		count := sort.Search(len(entries), func(i int) bool { return recovery.ComputeEpoch(entries[i].Term) > epoch })
		if err := a.machine.Apply(entries[:count]); err != nil {
			return fmt.Errorf("apply entries from index=%d: %w", entries[0].Index, err)
		}
		entries = entries[count:]
	}
	a.recordState(batch.end)
	return nil
}

func (n *Node) runApplier() {
	for {
		select {
		case batch := <-n.applier.batches:
			if err := n.applier.runExclusively(n.lifetime, func() error { return n.applier.applyEntries(batch) }); err != nil {
				n.stop(err)
				return
			}
			n.postEvent(func() { n.finishApply(batch) })
		case <-n.lifetime.Done():
			return
		}
	}
}

// queueApply adds a MsgStorageApply to the next batch. Membership changes take effect at once.
func (n *Node) queueApply(message *raftpb.Message) {
	batch := &n.applies.pending
	for _, entry := range message.GetEntries() {
		if entry.GetType() != raftpb.EntryNormal {
			if err := n.applyMembershipEntry(entry); err != nil {
				n.stop(err)
			}
		} else if data := entry.GetData(); len(data) > 0 && data[0] != tagData && bytes.Equal(data, encodeRestartNonce(n.incarnation)) {
			batch.hasOwnNonce = true
		}
		batch.addEntry(entry, n.membership)
	}
	batch.responses = append(batch.responses, message.GetResponses()...)
}

func (n *Node) submitApply() {
	if n.applies.isBusy || len(n.applies.pending.entries) == 0 || n.lifetime.Err() != nil {
		return
	}
	batch := n.applies.pending
	if n.recovery.GetPhase().HasEvidence() && batch.end.Index >= n.applier.getPosition().Index {
		if err := n.evidence.SaveCommitIndex(xxh3.HashString(n.membership.ClusterID), recovery.ComputeEpoch(batch.end.Term),
			n.writes.hardState.Commit); err != nil {
			n.stop(err)
			return
		}
	}
	n.applies = applyQueue{isBusy: true}
	n.applier.batches <- &batch
}

func (n *Node) finishApply(batch *applyBatch) {
	n.applies.isBusy = false
	if batch.end.Index > n.applied.Index {
		n.applied = batch.end
	}
	for _, response := range batch.responses {
		n.stepRaft(response)
	}
	if batch.hasOwnNonce {
		n.recovery.RecordNonce()
	}
}
